# A hung spill disk blocked closing and exiting

Found by an independent model tester of the spill path.

## Symptom

While the spill disk hung or was frozen, `coldpool_close` did not return, and a killed VM neither exited nor freed its RAM.

## Cause

The spill thread sleeps uninterruptibly in its call. Closing joined it. An exiting process keeps its address space until its last thread leaves.

## Fix

The guard thread joins the client's threads and closes the spill file, and the caller waits for it for 10 s at most.
At first a [temporary thread](close-started-a-thread.md) did that.
Under `run`, [the exit helper](vhost-sent-zeros.md) frees a killed VM's memory with `process_mrelease` after 1 s.

## What remains

The process itself still cannot exit, so it keeps its descriptors and its charge.

| Attempt | Result |
|---|---|
| Write with `RWF_NOWAIT` | Tried on a frozen ext4 with Linux 7.3: `vfs_writev` waits for the freeze before it looks at the flag, and the killed process stayed in state D. |
| AIO | By reading: `exit_aio` waits for each request. `fallocate` and `ftruncate` have no form that does not wait. |

A prototype then wrote in other ways to an unlinked direct I/O file, and was killed. It ran on Linux 7.3, on frozen ext4 and XFS, and in two cases on a loop device that hung.

| Writer | Exits | Why it is no fix |
|---|---|---|
| A thread, as now | No | |
| io_uring | No | The exit waits for the ring's worker in `io_wq_put_and_exit` |
| io_uring with `RWF_NOWAIT` | Yes | A healthy XFS refused 122 of 200 writes with the `EAGAIN` that a frozen one gives, and only a write that can block gets past that. ext4 refused none |
| A `CLONE_VM` process | Yes | It kept all of the VM's memory, and `process_mrelease` failed with `EINVAL`. The service would uncharge RAM that is still in use |
| A separate process | Yes, unless the VM reads | On the hung device, one direct read kept the VM in `__iomap_dio_rw` |

The last would cure a freeze, at the cost of a round trip per batch and of a spill path that any kill of that process interrupts. A disk that hangs would need the reads there too, so that every fault on
a spilled page depended on a second process. It was not adopted, since the VM's RAM is freed already.

## Tests

`spill_reservations::close_returns_beside_a_frozen_spill_disk`, `hung_spill_disk::killed_vm_returns_its_memory_while_its_spill_disk_hangs` and
`known_issue_killed_vm_does_not_exit_while_its_spill_disk_hangs`.
