# New memory at the address of advised memory read as zeros

## Symptom

An independent model tester of `coldpool run` found that memory which replaced advised memory after `sbrk` or
`shmat(SHM_REMAP)` read as zeros after an eviction. A model that reviewed the code predicted the same for
`syscall(SYS_munmap)`, and lost pages after `mremap` and `fork` through `syscall`.

## Cause

The library did not see those calls. `UFFDIO_MOVE` needs a registration only at its destination, so the client staged pages
of a mapping whose faults it did not receive.

## Fix

The library interposes `sbrk`, `brk`, `shmat`, `shmdt` and `syscall`. No such list is complete, so the client also checks the
registration before each move: `UFFDIO_CONTINUE` fails on anonymous memory in any case, but with `ENOENT` only if it is
unregistered. `UFFD_FEATURE_EVENT_UNMAP` was rejected, because the client's own unmapping holds the lock under which events
are read.

An `mremap` or `fork` by a system call instruction in the program itself stays unseen. The remap event arrives after the
pages have moved, and the client has no means to move a region; that was not attempted. The fork event needs
`CAP_SYS_PTRACE`.

## Cost

One more `ioctl` per staged run, and one more function call for each use of `syscall`.

## Tests

`new_memory_at_the_address_of_advised_memory_is_not_evicted` and `mremap_through_syscall_carries_evicted_pages` in
`tests/run/plain_memory.rs` fail on c2a0c93. `known_issue_a_move_that_bypasses_the_library_loses_evicted_pages` shows what
remains.
