# Calls that pin memory and cannot wait

## Problem

`setsockopt(XDP_UMEM_REG)` on an evicted or untouched page failed with `EFAULT`. A userfaultfd fault has to drop the mmap
lock while it waits. A kernel caller that does not allow that (no `FOLL_UNLOCKABLE`) gets `VM_FAULT_SIGBUS` without any event,
so the client never learns of it. When that happens to a VFIO mapping of a running guest, QEMU calls `hw_error` and aborts.

## Who pins how

From the source of Linux 6.12.124: `mm/gup.c`, and every caller in `net`, `io_uring`, `kernel`, KVM and the drivers for VFIO, vhost,
vDPA, iommufd and InfiniBand. `pin_user_pages`, and `pin_user_pages_remote` without a `locked` argument, cannot wait.
`pin_user_pages_fast` can.

| Interface | Call | Waits | The library acts at |
|---|---|---|---|
| VFIO type 1, and mediated devices later | `pin_user_pages_remote(..., NULL)` | No | `VFIO_SET_IOMMU`, `VFIO_IOMMU_MAP_DMA` |
| vhost-vDPA | `pin_user_pages`, reached through `write` | No | `VHOST_SET_OWNER`, which must come first, if the device answers `VHOST_VDPA_GET_DEVICE_ID` |
| iommufd | `pin_user_pages_fast` for a mapping; without `locked` for an emulated device's access | In part | `IOMMU_IOAS_ALLOC`, `IOMMU_IOAS_MAP` |
| AF_XDP | `pin_user_pages` | No | `XDP_UMEM_REG`, for its range only |
| VDUSE | `pin_user_pages` | No | `VDUSE_IOTLB_REG_UMEM` |
| SEV | `pin_user_pages_fast` on all RAM | Yes | `KVM_MEMORY_ENCRYPT_REG_REGION`, since nothing could be spilled |
| RDMA (`ib_umem_get`), io_uring, vhost's log | `pin_user_pages_fast` | Yes | Nothing |
| The qib, usNIC and SGI GRU drivers | `pin_user_pages`, `get_user_pages` | No | Nothing; not supported |

The report had listed iommufd's mappings with VFIO's. They do wait, but they pin all RAM, which would leave a VM at its allowance
with nothing to spill.

The drivers of the last row lose nothing. Each returns the error of its pin to the program: `qib_get_user_pages`, `usnic_uiom_get_pages` and GRU's `non_atomic_pte_lookup`.

## Options

| Option | Outcome |
|---|---|
| Populate the range, then make the call | An eviction can come in between, and a mediated device pins at any later time. |
| Release only the range of each mapping | vDPA's ranges travel in `write`, which would have to be interposed for every descriptor. With a virtual IOMMU, each of thousands of mappings per second would split a region. |
| Release all RAM when a device is set up, and pool nothing while its descriptor is open | Chosen. RAM that is plugged in later is never registered, and unplugging the device resumes pooling within 10 s. |

On a host without room, the release has to fail or pass the budget. QEMU reports a failure to set up a device and carries on, so those
calls fail with `ENOMEM`. It cannot survive a failed mapping, so those calls restore beyond the allowance; after a set-up they find
nothing to restore.

Only AF_XDP ran against the real interface. The other tests send the requests to `/dev/null` behind a seccomp filter that lets them succeed.

## The order of the pin reserve, and pinned huge pages

Threads get it in FIFO order, and vCPUs get every other turn. A transfer that pins an earlier one's buffer again overtakes the head of the queue for at most 1 s,
or 10 s while over half of the reserve is pinned. With many transfers, one can so wait for tens of seconds, and an access for several.

A pin also keeps a huge page whole, so the pages that a balloon has discarded from it stay charged until the pin ends, beside the pages that replace them.
In a VM that cannot spill, no fault waits for the part that exceeds its size; the service grants that afterwards. The client learns of such a pin from `/sys/kernel/mm/transparent_hugepage`.
A VM that cannot read it, as in some containers, uncharges them at once.
