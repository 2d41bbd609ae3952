# Migrations that restored the whole cold guest

## How it showed

Independent model testers of the clients and of QEMU guests found that a cold guest came back into RAM in its third migration, in a multifd
migration of QEMU 10, and in a save beside discards or over 64 regions. With the service down, one written page also kept all clean ones in RAM.

## Cause

A pass was one dominant stream in one region. Each discard cleared the streams, and multifd's threads read interleaved packets.
The third pass in close succession counted as the guest's own scan. Jobs ran strictly in order, and the first one waited for the service.

## Fix

- A sweep follows the front of all sequential read faults, whatever their stream or region, and evicts 16 MiB behind it. Its first version took
  32 independent readers that were 16 MiB apart for a pass, so the readers must also have gone through a quarter of the range.
- A pass is a repetition only if the previous one's thread still exists: a vCPU lives on, and each migration has new threads. The main thread, which takes
  QEMU's snapshots, gets 16 passes.
- With only that, QEMU's third migration still left 113 of 360 MiB resident: where a cancelled one had ended, its stream took over, and the two counted as
  concurrent readers. A pass now drops the streams that have had no fault since it began.
- After 2 s without a credit, later jobs evict their clean pages first, and an idle job that blocks clean pages ends.

## Cost

A program that scans its memory from ever new threads has it evicted behind [the first 16 scans](scans-by-new-threads.md). After an outage of the service, written pages may have to be found cold again.

## Tests

`third_migration_leaves_the_guest_evicted`, `pass_continues_over_resident_ranges_and_beyond_the_end_of_a_cancelled_one`,
`pass_in_interleaved_packets_leaves_the_guest_evicted`, `pass_leaves_a_guest_of_many_regions_evicted`,
`pass_leaves_a_guest_evicted_that_discards_pages_meanwhile` and `written_page_that_waits_for_the_service_keeps_no_clean_page_in_ram`.
