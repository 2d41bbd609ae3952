# A new spill directory did not reach running VMs

Found by an independent model tester of the operator's tools.

## Symptom

After `spill_dir` was changed, running VMs kept spilling to the old disk. If that disk had failed, a VM with one page on it could
not spill at all.

## Cause

A client had one spill file, and replaced it only if it had failed and was empty.

## Fix

Each slot now names its file along with its key. When the service offers a file on another file system, the client reserves its space there
and sends all later writes to it. Old pages stay where they are until they return, and the old file is closed after the last.
Copying them would have stopped spilling for minutes, and cannot work on a disk that fails.

Until then the VM has a reservation on both disks.

Each move at first took a new file, also a move back. After four moves between two disks, a VM of 128 MiB had five files of 88 MiB. It now writes to its earlier file on that disk again,
if that accepts a write.

## A call that hangs

One thread made all calls on the spill file, and also took a new one. While a call on the old disk hung, the VM did not move, and waited for memory.

Now a call that has lasted 2 s is abandoned if the latest offered file is on another file system, and a new thread moves there. The old thread keeps its slots and its buffer, because its call may still complete.
When that returns, it frees them and exits. Its pages are still staged, so a later batch takes them. Until then no call goes to that file system, since a late truncation could cut off later writes,
and no page returns from a disk ahead of need. At most two threads are abandoned at a time, each with a buffer of 128 KiB.

The first version still hung in its test, because of the service. The VM had asked for a file just before the reload, and the check for it hung on the old disk. It then timed out, marked the new disk as failed,
and kept the connection from any later file. A check of an earlier configuration is now forgotten at its timeout.

The second version accepted a smaller reservation, as after a write error. An independent model tester changed `spill_dir` to a disk without room, and later froze the old one for 3 s: a VM moved with 0 of its 51 MiB,
and waited for memory for good. A disk that hangs is now left only for the whole reservation. Otherwise the VM returns to it within 5 s of its answer.
`spill_reservations::vm_whose_disk_stalls_keeps_its_reservation_if_the_new_directory_has_no_room` shows it.

The same tester moved an idle VM off a disk that hung for reads too. When memory became free, the spill thread began to bring pages back from there. That call counted as one on the new disk, so it was never abandoned.
A read now counts for the disk of its pages. `spill_reservations::read_that_hangs_on_the_old_disk_leaves_the_new_one_usable` shows it. The replacement needs a file from the service, so it waits while that is down.

## Tests

`spill_reservations::vm_with_spilled_pages_moves_to_another_disk_and_then_closes_the_first_file`, `spill_settings::vm_that_moves_back_to_a_disk_reuses_its_file_there`,
`spill_settings::vm_whose_spill_write_hangs_moves_to_a_new_directory`,
which replaces a test that was expected to fail, and `spill_settings::request_that_hangs_during_a_reload_gets_a_file_of_the_new_directory`.
