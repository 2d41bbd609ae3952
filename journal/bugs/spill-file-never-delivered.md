# VMs that connected during a stall of the disk never got a spill file

Found by an independent model tester who checked recorded loads, at c2a0c93.

## Symptom

After a freeze of 4 s, all but one of the VMs that had started meanwhile needed their full size, and some stayed unpooled.

## Cause

The first check that ended emptied the set of waiting connections. The others were skipped because their own late checks were still listed.

## Fix

A connection leaves that set only when a new check begins for it.

## Cost

None.

## Test

`kernel/spill_settings.rs`: `every_request_that_times_out_gets_a_file_once_the_disk_answers`. It fails at c2a0c93.
