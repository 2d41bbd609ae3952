# The service's return froze a VM that had started without it

## How it showed

An independent model tester of the spill path started a VM while the service was down, filled it, and started the service on a full host.
Accesses of the guest then took 4 to 39 s.

## Cause

The VM was admitted with an allowance below its resident memory. A fault needs free allowance, so none was served until the whole excess was on disk.

## Fix

While a VM exceeds its allowance, faults get half of what each step of spilling or compression frees, saved up to 1 MiB. The excess still shrinks with
every step. They get nothing while the [pin reserve](pin-reserve.md) is being refilled, because waiting transfers would pin it.

## Cost

A guest that faults constantly takes up to twice as many writes to reach its allowance.

## Test

`faults_get_half_of_what_is_spilled_while_the_vm_exceeds_its_allowance` runs the steps in a fixed order, since a test with threads would have to assert a speed.
