# After a restart, a paused VM's disk reservation counted twice

## Symptom

An independent model tester of the request record stopped an overcommitted VM with `SIGSTOP` and restarted the service. The admissible size fell from 250 MiB to 0 with 354 MiB free on the disk, and a VM of 128 MiB was refused.

## Cause

The disk's capacity is its free space plus the reservations that the clients report. A client without a connection reported none, so its 595 MiB were in neither, while its whole demand still had to be covered.

## Fix

An account keeps its last reservation after its connection ends, and the extension of its ledger record holds that figure for the next service.

## Cost

A record is also written when a report changes the reservation. The figure is that of the last report, so a VM that changes its reservation without a connection counts with the old one until it reconnects.

## Tests

`reservation_of_a_paused_vm_counts_as_capacity_after_a_restart` in `tests/kernel/spill_settings.rs` fails without the fix.
