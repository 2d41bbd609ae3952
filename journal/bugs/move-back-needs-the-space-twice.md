# A move back to a spill disk needed its space twice

Found by an independent model tester of the service's fixes.

## Symptom

Two VMs with 70 MiB reserved each moved to a second disk, and could not move back while the first had 81 MiB free and a floor of 23. That repeated in 4 of 4 runs.
With the second disk frozen, they waited for memory.

## Cause

`replace_file` limited the earlier file's length to the free space, without counting the blocks that it already had.
Two other paths did not look for the earlier file at all: a move from a disk that had failed, and one with `spill_thin`. Each added a file beside the old one and its blocks.

## Fix

A replaced file keeps its allocated size, and grows from there. Every move to another file system tries the earlier file first.
A thin file is never shortened on the way, because after a move with a partial reservation it can hold pages behind the reserved size.

It costs nothing. Changing `spill_thin` without a move never added a file: the client closes an offered file of its own file system.

## Tests

In `spill_reservations`: `vm_moves_back_to_its_reservation_on_a_disk_below_its_floor`, `vm_moves_back_to_its_reservation_after_the_second_disk_has_failed` and
`vm_moves_back_to_its_earlier_file_in_thin_mode`.
