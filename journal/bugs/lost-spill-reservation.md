# A write error lost the reservation, and a failed disk passed for a full one

Found by an independent model tester of the spill path.

## Symptoms

- After write errors of 0.3 s on a disk below `spill_free_floor`, a VM had no reservation, and was stopped on a healthy disk.
- A disk failed below its floor. Idle VMs kept their unused allowance, and a growing VM was stopped with 28% of the budget in use.

## Causes

- The retry replaced a failed empty file without testing it. The new file had to reserve from nothing, which the floor forbade.
- A reservation stopped at the check of the floor, which a failed file system still answers. The client counted as full, so it did not
  give up the allowance that only a failed client may.

## Fix

The retry tests the original first, in a free slot, which needs no new space. A replacement gets the whole reservation before the
original is closed; on the same file system it may pass the floor meanwhile. A reservation that ends at the floor tests the disk with a
write. Letting full clients trust the service's word on a failure would have missed a disk that only the client's file is on.

It costs one 4 KiB write per 5 s for each VM that asks a full disk for more.

## Tests

`spill_reservations::transient_write_error_keeps_the_reservation_on_a_disk_below_its_floor`,
`spill_reservations::file_that_keeps_failing_is_replaced_with_its_reservation_on_a_disk_below_its_floor` and
`spill_reservations::idle_vm_gives_up_uncovered_allowance_after_its_disk_fails_below_the_floor`
