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

## What remains

One thread makes all calls on the spill file, and also takes a new one. While a call on the old disk hangs, the VM does not move, and waits for memory.
It moves once that call returns or fails, and loses no page. A second thread was not built: the hung call owns its batch, its slots and its buffer, and may still complete.
`spill_settings::known_issue_vm_whose_spill_write_hangs_does_not_move_to_a_new_directory` shows it.

## Test

`spill_reservations::vm_with_spilled_pages_moves_to_another_disk_and_then_closes_the_first_file`
