# The upgrade from 0.1.0 killed a VM with unpinned direct I/O

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

A VM of release 0.1.0 with an `O_DIRECT` file on overlayfs was killed after an upgrade to the packaged configuration, once other VMs had started.

## Cause

That configuration has a `spill_dir`, so the reconnecting client got a spill file. With a file, it reports a low minimum and gives up its
allowance, although it refuses to spill while such a descriptor is open.

## Fix

No client without capabilities gets a spill file. Withholding it only from reconnecting clients was considered, but a VM that started
while the service was down joins as a new client, with the same defect.

## Cost

A client of 0.1.0 is admitted and charged at its full size. One that already has a file keeps it, and the defect, until its VM restarts or migrates.

## Test

`operator/socket_access.rs`: `client_of_release_0_1_0_gets_no_spill_file`. It fails at c2a0c93.
