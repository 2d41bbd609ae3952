# QEMU died under a data limit with which it had run

## Symptom

An independent model tester of `coldpool run` found that a QEMU with 64 MiB died at its start under `ulimit -d 200000`, where c2a0c93 ran.

## Cause

The [address reserve](address-space-limit.md) takes 8 MiB of the limit. That mattered because the staging area counted the guest's RAM a second time: both builds needed 204 MB.
c2a0c93 survived 200,000 KiB only because the area did not fit, so it ran unpooled. It died at 190,000.

## Fix

Under `RLIMIT_DATA` the staging area has `MAP_GROWSDOWN`, which `is_data_mapping` leaves out. A page is either in its region or there, so the limit still bounds the program's data.
The same QEMU now starts at each of seven limits from 140,000 to 250,000 KiB, without a warning about unpooled memory. A smaller reserve was rejected, since faults at the limit need it.

## Cost

None without a limit. A guest that is smaller than the reserve still needs up to 8 MiB more than on c2a0c93, and a limit that is set later counts existing staging areas.

## Tests

`a_data_limit_counts_pooled_memory_once` in `tests/run/other_callers.rs` fails without the fix.
