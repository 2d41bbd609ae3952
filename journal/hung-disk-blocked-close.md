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
| io_uring or AIO | By reading: io_uring's workers are threads of the process, and `exit_aio` waits for each request. `fallocate` and `ftruncate` have no form that does not wait. |
| Write in the exit helper | Rejected: a VM's faults would depend on a second process, which any kill could take from it. |

## Tests

`spill_reservations::close_returns_beside_a_frozen_spill_disk`, `hung_spill_disk::killed_vm_returns_its_memory_while_its_spill_disk_hangs` and
`known_issue_killed_vm_does_not_exit_while_its_spill_disk_hangs`.
