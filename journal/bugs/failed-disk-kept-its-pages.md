# Readable pages stayed on a failed disk

Found by an independent model tester of the request record.

## Symptom

After a failed write, 90 MiB stayed spilled beside 690 MiB of free budget, and a full thin disk stayed full.

## Cause

A write error also stopped background reads, and the test that ends the failure needed new space.

## Fix

Pages return unless a disk call hangs, and the test writes to a free slot. An unreadable disk costs one failed batch of reads per second.

## Tests

`spill_reservations::pages_return_from_a_disk_that_rejects_writes`
