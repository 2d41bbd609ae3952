# Interposed calls and a hung service

## Problem

With the service stopped, plugging in a DIMM froze a running guest for 30 s. QEMU advises new RAM twice on its main thread, and each
advice waited 15 s for an admission. A background registration held the library's lock for as long, so any other call could wait too.

## Options

| Option | Outcome |
|---|---|
| A short timeout on the admission | A busy service needs seconds to reclaim memory, so a VM would never be admitted. |
| Admit without the lock, then add the region under it | The control thread would keep a granted region pending until another thread returns. |
| One thread registers without the lock, and any call that touches the range cancels the attempt | Chosen. The client checks the cancellation under the pager's lock, so the caller knows at once whether the range became a region. |

The first advice waits 1.8 s for that thread, because only then can a VM that does not fit be stopped before it runs. A later advice
waits 40 ms, which makes the ordinary case synchronous, and not at all if the thread is waiting already.

QEMU's `MADV_HUGEPAGE` and `MADV_DONTFORK` used to release the region, which its second `MADV_MERGEABLE` registered again. That would have
put the admission that counts into a call that may not wait. These advices now change a live region.

## Releases

A release needs room for the pages that it restores, and waited 3 s for a grant. It now waits 40 ms from the start of the call, time
in the queue for the lock included. What follows is a choice between the budget and the program.

| Call | Without a grant |
|---|---|
| One that restores at most 16 MiB | Restores beyond the allowance. A VM at its allowance never has room, and released memory is charged as unpooled anyway. |
| `UFFDIO_REGISTER`, a DMA mapping, `fork`, offering nested virtualization | The same at any size, since a failure loses the guest or cannot be reported. |
| Any other | Fails with `ENOMEM`, which the kernel may also return. |

With the library of ff33910, the tests in `tests/run/admission.rs` measure 15.0 s for the first advice and 3.0 s for an `mprotect`.

## The start of a VM under `run`

A VM counts as starting until its advised memory holds data or is discarded or unmapped, a vCPU enters KVM, or QEMU's event loop runs.
If the executable is named `qemu-system-*` or `qemu-kvm*`, data counts only in its largest backend, and only if that can be pooled.
Another program waits only 40 ms for a silent service once it has paused for 10 s between two advices, or has touched over 256 MiB.
Up to 8 MiB that do not fit, such as ROMs, do not prevent the start.

A client that cannot start is tried again every second. If not even one task is free after 30 s, the advising thread tries again while it is in `poll`, `ppoll`, `epoll_wait` or `epoll_pwait`, and at each `KVM_RUN`.

## Postcopy and snapshots, step by step

| When | The VM waits for | If there is no room |
|---|---|---|
| A destination enables `postcopy-ram` | Its full size | The command fails with "Postcopy is not supported". Precopy still works. |
| The migration with that capability begins | The same | The destination exits, and the guest keeps running on its source. |
| The switch to postcopy | Nothing, unless the room was lost since | The RAM is taken beyond the budget, since the guest would otherwise be lost. |
| `background-snapshot` is enabled | Its full size. The guest's device accesses wait too. | The command fails with "not compatible with guest memory configuration". |
| The snapshot begins | The same, while the guest is stopped | The snapshot fails, and QEMU leaves the guest paused until `cont`. |

A `coldpool:` line gives the cause. The wait lasts for as long as reclaims make progress, up to a minute. With `--allow-unpooled`, in the modes `observe` and `off`, and if the service
is down or sends nothing for 2 s, nothing fails and the RAM is taken beyond the budget. A destination keeps its room until a vCPU enters KVM, or without KVM for 60 s.

## Hotplugs that need the full size

Two kinds of device need the VM's full size in the budget. If the service does not grant it in time, the hotplug fails with a `coldpool:`
line, and the VM keeps running.

| Device | Call that fails with `ENOMEM` |
|---|---|
| VFIO, iommufd, vDPA | `VFIO_SET_IOMMU`, `IOMMU_IOAS_ALLOC`, `VHOST_SET_OWNER` |
| vhost-scsi, or a `cache=none` disk on a file system such as NFS, whose direct I/O pins no pages | `open`, `fcntl(F_SETFL)`. A descriptor that is passed over a socket does not arrive. |
