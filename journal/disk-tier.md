# Records on disk

## Problem

Only raw pages could be spilled. Once a VM's cold pages were compressed, its segments stayed in RAM and its hot pages went to disk. Segments also counted in a VM's minimum,
so a large VM kept them at the expense of [VMs within their shares](fairness.md).

## Design

The spill thread takes the segment with the fewest recent refaults per byte, packs its live records into the 4 KiB slots of the spill file, and switches each page from `Evicted` to `Spilled`.
The control thread then closes the segment. `store/packed_slot.rs` has the format.

A slot holds every record that its pages refer to, except those of bases. So every used slot has a live page, and pages never occupy more slots than their number.
The reservation for raw pages therefore covers any amount of garbage, and no inequality of the budget changes. Encryption, hung disks, the move to another directory and the return to RAM are those of raw pages.
A slot costs one more byte of RAM, for its count of pages.

## Options

Real guest pages without a base, one VM of 768 MiB, in the dense tier. Its records take 1,040 to 1,050 bytes of RAM per page. One run each, on four cores of a machine with a load of 60 to 90, so only sizes and CPU times count.

| Design | Disk bytes per page | CPU per page, µs | MiB freed per CPU-second | Reads per random fault | Source |
|---|--:|--:|--:|--:|---|
| Decode, and spill raw pages | 4,096 | Over 14 | | 1 | The decoder's time; not built |
| Encode each page anew with zstd (`caa96d0`) | 1,814 | 32.8 | 30 | 1 | Processes |
| **Copy each record with its references** (`418e7a7`) | 1,589 | 7.2 | 138 | 1 | Processes |
| Copy the whole segment, and read it in place | 1,050 | | | 2.8, at most 13. With its table in RAM 1.6, at most 10 | The reader's requests on a quarter of those segments, in units of 4 KiB; not built |

The whole segment would write a third less, and decode nothing. But its garbage needs a collector that works without memory or a service, each copy keeps one of the 2,048 segment slots,
and a fault makes several dependent reads. It is the next step if the disk's bandwidth turns out to be the limit.

A dense record needs 1.8 records on average, and only 4% of those sets exceed a slot. Such pages are encoded anew, as are blocks of format 1.

In the fast tier, records of 2,020 bytes take 2,090 on disk, for 16 µs each. Copying all of them would take 2,530 in a simulation of the packer, and zstd for all 1,780.
The packer takes the middle: it encodes anew the LZ4 records of over half a slot, no two of which could share one.

A disk fault also restores up to 15 predicted pages of nearby slots. A sequential read rose from 13 MiB/s to 130 in the fast tier and 65 in the dense one, with a fault on 7% of the pages instead of all.
A disk worker now needs a decoder, so it is charged 320 KiB instead of 64, and a VM of up to 64 MiB has four instead of 16.

## Result

Eight VMs of 1,000 MiB share a budget of 4 GiB, and 35% of each is hot. Beside compressible cold pages, the hot sets make 863,000 accesses/s with 0.07% faults, against 889,000 beside incompressible ones.
That is one run on eight busy cores, with the new reclaim order. Release 0.3.0 made 44,000 against 2,390,000 on a quiet machine.

## The service

An isolated client reports a minimum without its segments. Three things were wrong at first. The model of the budget showed two, and the test of a rollback the last:

- A reclaim whose target lay between the VM's use and its floor had no shortfall, so nothing moved.
- The service took the room of the segments and the resident floor for unused, asked for it as such, and never escalated. It now counts that room as in use.
- The service of 0.3.0 does the same and cannot be changed, so it is told the old minimum. The client still spills records for its own faults.

A shared segment is outside every allowance. A sharing client under pressure spills cold records beside its other reclaim, and `ReclaimSharedRecords` asks one beyond its share for as much as it holds alone.
At first any reclaim of its allowance did that too, which gained that reclaim nothing, and made a test of a hung disk hang in 9 of 24 runs.
The client does not know which segments those are, so it may empty one that another VM keeps.

A reload now accepts a limit below an isolated VM's segments, as it does below its resident pages. A wrong digit therefore moves the pool to the disk, until the limit is raised again.

## Tests

`kernel/spilled_records.rs` covers damage, a failed and a hung disk, a dead service and partly dead slots. The client's model moves records beside faults, discards and the reuse of a segment slot,
and reports three planted bugs. A fault round of isolated VMs lasts until it has seen records on disk.

## What remains

- Segments that several VMs hold leave RAM only if all of them are short of memory.
- Partly dead slots are not repacked. They cost no reservation, but count in `spill_used_bytes`.
- One thread per VM copies and writes in turn, 128 KiB at a time, and memory is freed only at the end of a segment. After 250 ms, raw pages go in between for faults that wait.
- Records return through guest RAM and are compressed again, at 70 to 150 MiB/s. Nothing reads ahead of a sequential reader beyond its fault's run.
- Records on disk keep a retired base in RAM until they return. No end-to-end test covers that.
