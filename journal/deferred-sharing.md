# Pooling `memory-backend-memfd,share=on`

## Problem

`UFFDIO_MOVE` refuses shared memory, so a guest whose RAM is a memfd ran unpooled even if no other process mapped it. Incus gives every guest such RAM.

## Design

At `MADV_MERGEABLE`, the library replaces the mapping by private memory, and QEMU's descriptor by a placeholder: an empty memfd that is sealed against growth and writes. Before the first export it
gets the full size admitted, releases the RAM, and converts it chunk by chunk: trap, split, move to a staging area, test for plain references, write to a new memfd, and map that. The move
refuses pinned pages, so no transfer can write to a page that has been copied. A prototype that copied under write protection instead lost 85 of 80,775 direct reads.

| Question | Answer |
|---|---|
| When to replace the mapping | At `MADV_MERGEABLE`, so that `merge=off` keeps real shared memory. Only if the same thread has created the memfd since its last poll, and nobody has exported it: a file from `cpr-transfer` can be empty and still have a writer |
| Whether to keep the original memfd | No. A tool that searches `/proc/PID/fd` for its name would read zeros |
| Discards | A hole in the placeholder discards the private pages, and `MADV_DONTNEED` alone keeps them, as on shared memory. If the library missed a hole, the seal would fail it |
| Alignment | QEMU aligns a memfd to 4 KiB, so KVM could never map one of its huge pages whole. The library aligns the reservation that follows `memfd_create` |
| NUMA | Each chunk of the file gets the policy of the private mapping before it is written. Setting the policy of the whole rest failed, because `mbind` to the default policy is a no-op on a new mapping |
| Without a userfaultfd, or on a declined kernel | Nothing could be converted, so the mapping stays shared |
| Room | Two requests, as [for another userfaultfd](bugs/restore-beyond-the-budget.md): an allowance for the restore, and then the charge. Only the first is limited to an equal share |

## The exports

From every use of `RAMBlock.fd` in QEMU 11.2. The tests use QEMU 7.2 for vhost-user, and a stand-in that makes the other calls.

| User | The library acts at | Can it refuse? |
|---|---|---|
| vhost-user devices | The `recvmsg` that reads the reply to `GET_FEATURES`. The RAM is sent only when the guest's driver starts. The peer of a serial port can send the same 12 bytes, but QEMU reads that socket without blocking | Yes. It drops the whole reply, since virtiofs keeps the connection for the next attempt |
| vhost-user network and crypto backends | The same | No. After a failure, `netdev_add` reconnects for ever under the global lock, and the crypto backend calls `exit(1)`. The library finds both in the backtrace. Without exported symbols, the fifth refusal since the last poll overdraws |
| udmabuf | `F_GET_SEALS`, which QEMU asks when it creates the device, and `UDMABUF_CREATE` | At the first |
| vfio-user, `x-pci-proxy-dev`, libblkio, `cpr-transfer` | `SCM_RIGHTS` | No. The proxy only logs a failure and keeps its device, and the call does not show who makes it |
| `cpr-exec` | Clearing `FD_CLOEXEC` | No, QEMU asserts success |
| VFIO, iommufd, vDPA, SEV, nested guests on 6.12, locks | The call that already releases the RAM, since no later move would be safe | As for private RAM |
| A second `mmap`, `mremap`, a `fork` without `MADV_DONTFORK` | That call | Yes |
| `/proc/PID/fd`, an inline `sendmsg` | Nothing. The peer's writable mapping fails with `EPERM`, and a read finds an empty file | |

## Pins that never end

Direct reads that overlap in time keep a huge page pinned, so it can be neither split nor moved. A guest with an I/O thread does that without QEMU's lock. After 10 ms at one page, the library write-protects
all backends, so that the guest submits nothing more. Pauses and running time alternate and double up to 1 s, because a transfer can hold one page while it faults on the next.

| Load, three runs each | Without the pause | With it |
|---|---|---|
| 16 direct reads in flight into one huge page, on a fast disk | 0.02 to 0.04 s; the queue drains by itself | 0.02 to 0.03 s |
| Each pin ends after the next has begun, or after 200 ms | Fails after 30 s | 1.2 s |

A pin that lasts 30 s, such as a registered io_uring buffer, fails the export. The converted prefix stays shared, the rest returns to the pool, and the descriptor still names the placeholder.

## Cost

Without the restore, on one core of a loaded machine with Linux 7.3, in three runs: 0.77 to 0.90 s per GiB in huge pages, 0.80 to 1.16 s in 4 KiB pages, and 5 ms per untouched GiB.
Each such VM has four more descriptors.

One run under KVM in the emulated Debian 13 host converted an evicted guest of 160 MiB while its two vCPUs rewrote their pages. It verified 417,792 pages without an error. No committed check repeats that.

## Not built

- Converting on several threads. The call holds QEMU's global lock, so a large guest's device accesses wait for the restore and the copy.
- Returning to the pool after the last peer has left. Nothing shows that it has unmapped the file.
- `memory-backend-shm`, and the memfds of `memory-backend-ram,share=on`, which have arbitrary names.
- Eviction beside a live peer. An unregistered mapper reads zeros from a hole, and virtiofsd has neither postcopy support nor a userfaultfd in its filter.

## Each peer on a full host

| Cause | If a running VM does not fit |
|---|---|
| `device_add` of a vhost-user device, such as virtiofs, or of virtio-gpu with `blob=on` | The command fails, and the VM stays pooled. While the service is down or hung, the VM's allowance must cover its full size |
| A vhost-user network or crypto backend, vfio-user, `x-pci-proxy-dev`, libblkio, `cpr-transfer` or `cpr-exec` | The VM exceeds the budget, because QEMU does not survive every such failure |
| A call that [rules out pooling](../docs/integration.md#memory-that-is-not-pooled), such as `mlockall` or a VFIO device | As with private RAM |
