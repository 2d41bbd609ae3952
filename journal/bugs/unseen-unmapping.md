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
unregistered. The unmap event, described below, comes too late for that.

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

3 of 294 moves failed with `EFAULT`, probably while readahead had split the mapping.

## A shrink and a growth in place

An independent model tester found that if one such call shrinks a region in place and another grows it, the new part had the old
evicted content instead of zeros, as on c2a0c93. The kernel reports the shrinking only as an unmap event.

| Attempt | Result |
|---|---|
| Treat that event as a discard | Fixes the case, but an ordinary `munmap` of pooled memory hangs. It holds the lock, so that no page moves, and waits for the event to be read |
| Unregister before the client's own unmapping | Ends the hang. But a loop of failing `MAP_FIXED` calls lost pages at once, because a reader got zeros meanwhile |
| The keeper thread reads events for the lock's holder, which applies them before it unlocks | Kept. It needs no new thread, and no page moves during the call |

The event does not prove an unmapping. `vms_gather_munmap_vmas` queues it before `may_expand_vm` and other checks, and `vm_mmap_pgoff` sends it whatever the result
(read in 6.12.124, reproduced on 7.3). For a call through the C library, the client goes by the result. For another call, it drops the content if the
range is no longer registered. Reading the event has released the caller, so a range that is registered has either grown again or never left. If it
has evicted pages, the client then aborts instead of choosing between stale and lost content. A program that grows the mapping within microseconds can meet that too.

## MREMAP_DONTUNMAP

The source stays registered. Between the move and its event the kernel refuses fills with `EAGAIN`, as it does during a discard, so the client filled
through its second userfaultfd. A fault on the source then got the evicted page, which counted as restored, and the destination read zeros.

Removing the second way to fill fixed the test, but every fault of an ordinary guest would wait for a gap between its balloon's discards. The client now uses it only
once the program has discarded a page. In such a program the race remains: `EAGAIN` comes from one counter, `mmap_changing`, for all kinds of event.
Moving the page afterwards cannot be exact, since reading the event releases the caller. So the client aborts if it finds a page in the source, which the move has left empty.

## Moved memory is not pooled again

The library's ranges change under a lock that the program's calls take, and an inline call takes none. The pager could report the destination, but the
registration would come later, when further inline calls may have put the heap or a stack there.

One attempt had the pager make the destination a region at once, while it is still registered. The library did not know of that region, so a forked child got `SIGSEGV`, and
`UFFDIO_REGISTER` failed with `EBUSY`. Telling the library comes too late for the caller's next call, because reading the event has released it. The attempt was undone.

## A fork by a system call instruction

It never gave zeros. A region has `MADV_DONTFORK`, so the child gets `SIGSEGV`. [Its own entry](child-of-an-inline-fork.md) has the attempt with the fork event.

## Cost

One more `ioctl` per staged run, one more function call for each use of `syscall`, and one more search of the regions per fault.
An `munmap` of pooled memory waits for the keeper thread, as do the faults meanwhile. The faults that meet a program's first discard are repeated after 20 µs.
All faults wait while a moved region is restored. Its memory is then neither pooled nor limited, and the old range stays charged
as an empty region.

## Tests

`new_memory_at_the_address_of_advised_memory_is_not_evicted` and `mremap_through_syscall_carries_evicted_pages` in
`tests/run/plain_memory.rs` fail on c2a0c93. So do the tests of `mremap` in `tests/run/remapping.rs`.
These show the two aborts and the unpooled memory:

- `known_issue_an_unseen_replacement_that_fails_aborts_the_program`
- `known_issue_a_fault_during_an_unseen_move_with_dontunmap_aborts_a_program_that_discards`
- `known_issue_an_unseen_move_leaves_memory_unpooled`
