# A freeze of the spill file system deadlocked the VM

Found by an independent model tester of QEMU guests.

## Symptom

`fsfreeze` of a file system with both the spill files and a disk image never returned, and the VM hung.

## Cause

A freeze blocks new `write` calls and waits for those in progress. QEMU's write from guest memory faulted, the fault waited for a spill,
and the spill's write waited for the freeze.

## Fix

A freeze stops writes through mappings only later. If a disk call and a fault have both waited for 1 s, a temporary thread writes batches to
reserved slots through a shared mapping, with `msync`, and drops their page cache.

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

`spill_reservations::freeze_completes_while_a_write_to_the_spill_file_system_faults`,
`spill_reservations::grant_ends_the_wait_of_a_transfer_beside_a_frozen_spill_disk` and
`spill_reservations::known_issue_read_from_the_frozen_spill_disk_waits_for_the_thaw_after_10_s_without_memory`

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

With those, a freeze now takes 10 s longer instead of 1 s. A grant that comes after 10 s is still too late, which is a known issue.
Tests: `grant_ends_the_wait_of_a_read_from_the_frozen_spill_disk`, its variant for an unidentified read, and `freeze_completes_while_a_write_through_a_closed_descriptor_faults`.

## What still hangs

A QEMU guest that writes to a buffered image beside the spill files was frozen five times per run. On a loaded machine, one freeze exceeded 40 s in 3 of 7 runs of `d76827b` and `5f1a8b7`,
and in 2 of 4 runs of `9c31053`. In samples of freezes that had lasted 18 s or more, the freeze thread was still working, and QEMU's writes queued behind one that faulted.
So the writes through the mapping may only be too slow, but no run waited for the end. No fix has been tried, and no test shows it.
