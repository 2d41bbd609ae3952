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

## An mremap by a system call instruction

Without `UFFD_FEATURE_EVENT_REMAP` the kernel drops the registration of a moved mapping, so its evicted pages read as zeros. The
client now asks for that event. The registration then follows the mapping, and faults at the new address wait.

Moving the region was rejected, because its chunks and staging area depend on the address modulo 2 MiB. The worker that reads the
event restores the absent pages at their new addresses, and unregisters the mapping. Reading has released the caller, which can move
or discard the pages again at once. The kernel then answers `EAGAIN`, so the worker reads on, and translates each address through
the later events. A first version lost pages under load, because it took `ENOENT` for an unmapping, which a call that overlaps the next
`mremap` gets too. It now repeats that call. The process aborts with a message if a page cannot be restored, or if the mapping has grown over pooled content.

An `mremap` that grows a region in place raises no event, and a fault in the new part was woken and repeated forever. The client
now unregisters that part after 4,096 such faults. The first one proves nothing: it can be a late fault on a released region, which
postcopy migration may have registered since.

An independent model tester found what remains. If one such call shrinks a region in place and another grows it, the new part has the old
evicted content instead of zeros, as on c2a0c93. The kernel reports the shrinking only as an unmap event, and two attempts with it failed:

- Treating that event as a discard fixes the case, but an ordinary `munmap` of pooled memory then hangs. It holds the lock, so that no page moves, and waits for the event to be read.
- Unregistering before the client's own unmapping ends the hang. But the call can fail, and a thread that reads an evicted page meanwhile gets zeros.
  A loop of failing `MAP_FIXED` calls through the C library lost pages at once, which is worse than the bug.

What remains untried is a thread that reads events on behalf of the lock's holder. Every unplug would depend on it.
See `known_issue_an_unseen_shrink_and_growth_bring_back_evicted_pages`. Also, 3 of 294 moves failed with
`EFAULT`, probably while readahead had split the mapping.

## MREMAP_DONTUNMAP

The source stays registered. Between the move and its event the kernel refuses fills with `EAGAIN`, as it does during a discard, so the client fills
through its second userfaultfd. A fault on the source then gets the evicted page, which counts as restored, and the destination reads zeros.
`known_issue_a_fault_during_an_unseen_move_with_dontunmap_loses_its_page` holds the call at that point.

Removing the second way to fill fixes that test. It was not kept: `EAGAIN` does not say which event is pending, so every fault of an ordinary guest would
wait for a gap between its balloon's discards. The test with two balloons still passed on three cores; more cores were not tried.
Moving the page afterwards cannot be exact, since reading the event releases the caller.

## A fork by a system call instruction

It never gave zeros. A region has `MADV_DONTFORK`, so the child gets `SIGSEGV`. Inheriting the pages would take the fork event,
which needs `CAP_SYS_PTRACE`.

## Cost

One more `ioctl` per staged run, one more function call for each use of `syscall`, and one more search of the regions per fault.
All faults wait while a moved region is restored. Its memory is then neither pooled nor limited, and the old range stays charged
as an empty region.

## Tests

`new_memory_at_the_address_of_advised_memory_is_not_evicted` and `mremap_through_syscall_carries_evicted_pages` in
`tests/run/plain_memory.rs` fail on c2a0c93. So do the tests of `mremap` in `tests/run/remapping.rs`.
