# A VM was refused for disk space that another had reserved for it

Found by an independent model tester of the request record.

## Symptom

A second VM of 4 GiB exited with "does not fit" in most starts, on a disk with 17 to 44% more space than both needed. `capacity` had accepted it.

## Cause

1. The service moved half of the idle VM's allowance to the new one. The idle VM reserved disk space for that, while the new one was still reserving for its minimum.
2. A measurement of the disk between a reservation and its report counted that space as neither free nor reserved.

## Fix

Headroom moves in steps of half the unreserved disk space, less the reservations in progress. What a VM is about to use is not limited.
Admission adds the reservations that were in progress at the measurement.

The first attempt counted what the new VM lacked at its present allowance, and 2 of 8 starts failed: its `fallocate` had begun before the grants.
The second counted from its minimum, and 6 of 12 failed at 17%. A trace of the messages showed cause 2, which reading the code had missed. With both parts, 0 of 48 fail at 17 to 25%.

## Cost

On a nearly full disk, a new VM gets its headroom later. `admissible_bytes` can be too high for half a second after a reclaim.

## Tests

`budget_model/scarce_disk.rs` has one for each cause. Both fail without the fix.
