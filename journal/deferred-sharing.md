# Pooling `memory-backend-memfd,share=on`

Not built. These are the findings of a design that was read against QEMU 11.2 and never run.

## Problem

`UFFDIO_MOVE` refuses shared memory, so a guest whose RAM is a memfd runs unpooled even if no other process maps it.

## Design

Back the memfd's mapping with private memory, and let QEMU's descriptor name an empty file that cannot grow, so that an unseen use fails instead of reading zeros. Before the first export, release the RAM and convert
it chunk by chunk: trap it, move it to a staging area, test it for plain references, write it to the memfd and map that. The client's `GuestMemory` has those steps with their guards against kernel bugs. It needs a userfaultfd
without events, opened before QEMU drops its privileges.

| Question | Finding |
|---|---|
| When to replace the mapping | At `MADV_MERGEABLE`, so that `merge=off` keeps real shared memory. Only if the same thread has created the memfd since its last poll: a file from `cpr-transfer` can be empty and still have a writer |
| When a vhost-user device is created | QEMU sends `VHOST_USER_GET_FEATURES` and waits for the reply. Act at that `recvmsg`, since a guest can send the same 12 bytes through a serial port |
| Whether that can fail | For `vhost-user-blk` and virtiofs. `netdev_add` is expected to reconnect for ever under QEMU's lock, so repeated refusals must end in an overdraft |
| Other users of the descriptor | `SCM_RIGHTS` (vfio-user, libblkio, `cpr-transfer`), `F_GET_SEALS` (udmabuf), clearing `FD_CLOEXEC` (`cpr-exec`), iommufd, a second `mmap` |
| Locks and long-term pins | Convert before `mlock` and before each call that restricts pooling |
| Discards | QEMU punches a hole and then advises `MADV_DONTNEED`, so both can pass unchanged, except in a backend whose conversion has stopped halfway |
| NUMA | Give the memfd the policy before writing to it |
| Room | `expect_release` and `AdmitUnpooled`, as [for another userfaultfd](bugs/restore-beyond-the-budget.md) |
