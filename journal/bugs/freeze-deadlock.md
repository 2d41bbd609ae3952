# A freeze of the spill file system deadlocked the VM

Found by an independent model tester of QEMU guests.

## Symptom

`fsfreeze` of a file system with both the spill files and a disk image never returned, and the VM hung.

## Cause

A freeze blocks new `write` calls and waits for those in progress. QEMU's write from guest memory faulted, the fault waited for a spill,
and the spill's write waited for the freeze.

## Fix

A freeze stops writes through mappings only later. If a disk call and a fault have both waited for 1 s, a temporary thread writes batches to
reserved slots through a shared mapping, writes them back, and drops their page cache. The last two sections revise how.

| Rejected | Why |
|---|---|
| Always write through a mapping | Each write would first read its page, and `fallocate` would still block the spill thread. |
| Copy with plain stores | A disk error would raise `SIGBUS`. `process_vm_writev` returns it. |
| Use the mapping whenever a call hangs | On a hung or completely frozen disk the copy waits with the mmap lock, and a grant no longer helps the VM. |

So the thread writes only while `/proc/self/task` shows the spill thread waiting for a freeze, and another thread faulting in a system call
that may concern the same file system.

Such a freeze takes a second longer, plus the time to finish the writes. 
File systems with blocks above 4 KiB are refused as spill directories, because their writeback could undo a direct write to a neighbouring slot.

## Tests

`spill_reservations::freeze_completes_while_a_write_to_the_spill_file_system_faults` and
`spill_reservations::grant_ends_the_wait_of_a_transfer_beside_a_frozen_spill_disk`

## A regression

An independent model tester of this fix froze a spill file system without any disk image, and QEMU with `-runas` or asynchronous I/O stopped until the thaw.
`/proc` does not identify those calls, and an unidentified call counted as holding off the freeze. It now counts only if the process has a writable file on
that device. Tests: `grant_ends_the_wait_of_an_unidentified_call_beside_a_frozen_spill_disk` and `directory_with_blocks_larger_than_a_page_is_refused`.

## Reads from a frozen file system

The same tester showed that a read of an image on the completely frozen file system also started the mapped writes, so that every `mmap` of the VM waited
for the thaw although a grant came after 3 s. A read cannot simply be exempt: it holds the inode's lock, for which a write can wait that holds off the freeze.

Now the thread starts after 1 s only if it sees a write to that file system that has passed the freeze, which proves the freeze incomplete. Any other faulting call
starts it after 10 s. Being late anyway, that case also counts read-only files, unnamed files with `O_DIRECT` and io_uring's file tables, which a model reading
the first fix had found missing.

| Rejected | Why |
|---|---|
| Probe the freeze with a store, which holds only its mapping's lock | A disk error would raise `SIGBUS`. The kernel's own copies take the mmap lock. |
| Never write for a call that is not such a write | Asynchronous I/O and `-runas` hide the write, and the freeze would deadlock. |

With those, a freeze now takes 10 s longer instead of 1 s. A grant that came after 10 s was still too late.
Tests: `grant_ends_the_wait_of_a_read_from_the_frozen_spill_disk`, its variant for an unidentified read, and `freeze_completes_while_a_write_through_a_closed_descriptor_faults`.

## A freeze that took over 40 s

A QEMU guest that writes 300 MiB at a time to a buffered image beside the spill files was frozen five times per run. On a loaded machine, one freeze exceeded 40 s in 3 of 7 runs.

It was no deadlock. A freeze waits for all writes in progress, here about 25 that queued behind the inode's lock, and each faulted on spilled pages. Samples of the freeze thread's
kernel stack showed it busy throughout: `msync` flushed the disk's cache for each batch of 128 KiB, each page was read on its own before its store, and each batch began with a scan of all threads in `/proc`.
The thread also wrote only while a fault waited, so it never overlapped with one.

Now `sync_file_range` writes the batch back, which gives what a direct write gives: nothing must survive a crash. One request reads the pages, a scan holds for 250 ms, and the thread writes ahead of need.
It is then mostly idle, and the freeze takes as long as the guest's writes need to read their spilled pages back.

The two `freeze_completes_while_*` tests count the disk's flushes, and allow 100. They saw 250 before.

## A grant after the mapped writes had begun

On a completely frozen file system, `process_vm_writev` waited for the thaw with the mmap lock. A plain store from user mode waits with only the lock of its own mapping
(`do_user_addr_fault` takes that path only for `FAULT_FLAG_USER`), provided that its page is in the page cache. So the thread now populates the pages for reading, and stores.

The `SIGBUS` for which this was rejected twice goes to a handler that exists only during the copy. It replaces the mapping by anonymous memory, and the batch fails like any write.
For any other `SIGBUS` it restores the program's action and sends the signal again.

While such a store waits, so does a `fork` or `mlockall` of the VM, since they lock every mapping. The delays of 1 s and 10 s therefore stay.
The client now calls `sigaction` and `sync_file_range` in this state, and no longer `process_vm_writev`.

Tests: `grant_ends_the_wait_of_a_read_from_the_frozen_spill_disk_after_a_mapped_write_has_begun`, which was expected to fail before, `disk_that_fails_during_a_mapped_write_does_not_stop_the_vm`,
and `failed_store_is_an_error_and_other_signals_reach_the_program`.
