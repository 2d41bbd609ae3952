# A full host

## Problem

A host with 1.4 times its budget in guests woke up quickly, and then stayed at 53% faults and 95% stall, although the working sets fitted (`62eadae`, 8 VMs of 360 MiB in 2 GiB).
The client had five kinds of reclaim, which did not know of each other. It kept a quarter of RAM staged, dropped clean pages that had just returned, and went on prefetching.
The fast tier had made it worse: at a ratio of 2.42, that host needs 99% of its budget even without garbage.

**Recovering afterwards is too slow, so the wake-up itself must evict nothing.** Under uniform accesses the absent share of a hot set falls by a factor of e in the time
that touches each page once. That is 3.7 s here, so getting from 40% to 1% takes 14 s with a perfect policy. No probe helps either: a waking guest touches each page once.

## Design

`core/shortage.rs` has the order, and [the manual](../docs/memory-pressure.md#the-order) its effect. The control thread and the spill thread carry it out.

| Rule | Why, and what it gained |
|---|---|
| While most resident pages have just returned, [records go to disk](../docs/memory-pressure.md#records-on-disk), however hot they seem | With the hands and the disk tier, 53% faults became 0%. It ends after as many bytes as the VM had in segments, since a thrashing guest looks the same |
| Each victim that returns within a quarter of the threshold sends 4 KiB of cold records to disk | It covers the working sets that almost fit. Not measured alone |
| Each page from the disk takes back four of those, and a scan gets only records that were unread for 16 s | A read pass over 256 MiB in a budget of 192 took 14 to 18 s, all of it through the disk. It takes 0.8 to 1.5 s; `62eadae` took 0.9 to 2.1 |
| [The policy's two hands](reclaim-policy.md#a-shortage) stage in proportion to the victims | They replace the staged quarter. Probes are at most 0.2% of the accesses below |
| A waking guest frees sparse segments through the disk, and spills no raw page while records progress | Restoring them brought cold pages in among the hot ones. The test failed in 2 of 3 loaded suites, with the first half in 1 of 24 copies, and with both in 0 of 28 |
| A VM that stalls gets other VMs' idle records (`ReclaimIdleRecords`), and records return only into unused memory | Seven VMs with hot sets of 15% to 75% fitted together. The two largest stayed at 43% and 50% faults beside the others' cold records, and now fall below 1% in 90 s |
| A first touch waits up to 250 ms for its huge page | Incompressible growth rose from 27 to 154 MiB/s, and its faults fell from 100% to 0.2%. The control of those runs rose from 165 to 373, with the machine's load |
| A growing VM writes 1 MiB at a time | The disk takes 478 MB/s instead of 207 |
| Bulk workers may start under pressure | They needed memory below the pressure threshold, so a shortage compressed on one core |

Prefetching stops in a shortage, and only a scan's clean pages leave before compression.

## Results

`5bb70cc`, one run each, on 8 reserved cores of AMD EPYC with Linux 6.18 and a budget of 4 GiB. Four runs shared the disk. Every byte was checked.

| Case | Result |
|---|---|
| 16 VMs of 360 MiB wake into 40% of their pages: service running, restarted, dead | Awake after 5.6 to 6.0 s, with 0.7 to 1.0 GiB written. 0.0% faults from the first 2 s on |
| A sliding window of 0.8, 0.95 and 1.05 times what LRU could hold beside all records | 0.53%, 0.43% and 0.49% faults; LRU has 0.50%, 0.50% and 5.8%. The disk gives the difference |
| Zipf accesses | 8.3%; LRU has 12.3% |
| Hot sets of 68% of the budget beside compressible cold pages | 1,480,000 accesses/s; 1,280,000 beside incompressible ones |
| Seven quiet VMs beside one that thrashes, grows or is incompressible, or while two boot | No fault in any quiet VM |

With 40 VMs of 256 MiB in 7.1 GiB and 2,133 accesses/s each (`8f013e9`, 8 shared cores), faults fell below 1% after 6, 16 and 16 s: service running, restarted and dead.
That host needs 100% to 102% of its budget without garbage. Single faults of the wake-up took up to 2.2 s.

### Growth

Three threads of one VM write 3 GiB beyond its allowance, in huge pages. The aim is a quarter of the rate without a limit, **which is reached only on a slow day**:
that control depends on whether the hypervisor has the memory mapped already. Rates are in MiB/s.

| Build | Compressible | Incompressible | Control |
|---|--:|--:|--:|
| Compression, and records to disk beside it (`5bb70cc`), reserved cores | 218, 163 | 530, 650 | 741, 2,471 |
| Raw pages beside compression instead, shared cores and disk | 229, 285 | 522 | 1,119 |
| And faults leave the next batch its memory although pages are spilled | 461, 481, 414 | 352 | 1,562 |

Half of the compressible pages then go to the disk raw, so this needs a VM of 2 GiB that has waited for 500 ms.

## Wrong guesses

- **A count of victims per chunk shows which returns are early.** A scattered pass over clean pages then spilled 7 MiB. Each page's history has a bit for it now.
- **The hands can be wired as they were simulated.** Whole probes that the guest always takes back filled the staged share, so the page hand never ran ahead, and hot pages were spilled.
  Discounting them by their touched share took a sliding window of 0.8 from 0.5% to 1.5% faults. They now count unless four revolutions have found no cold chunk.
- **A share should protect all of a VM's memory.** It protected cold records against other VMs' working sets.
- **Records can make up for a slow compression.** In writes of 128 KiB they free about 45 MiB/s, a tenth of what raw pages do.

## What stands in the way

1. **300 VMs on 32 cores were not measured.** Filling and evicting 75 GiB, eight VMs at a time, outlasted the 240 s that each run was given. Allow 400 s per mode.
2. One VM compresses at about 420 MiB/s on eight cores. A batch of 16 MiB takes 25 ms to write and 11 to validate and commit, and the next begins only then.
   The spill thread likewise has one write in flight, and copies and encrypts between two. Overlapping both is the next step for growth.
3. Once most records are on the disk, every miss reads it. A guest with Zipf accesses stalls 68% of the time. Its own cost should decide how many records stay in RAM.
4. Scattered pages that were prefetched and stayed unused get no earlier turn than other resident pages.

## The rules beside the order

The VM stages candidates in proportion to what it evicts, whatever its `max_stall`, and the guest takes back those that it uses. The rest are the coldest pages.
Prefetching stops, and a first touch waits up to 250 ms for the memory of its huge page. If a VM of 2 GiB or more has so waited for 500 ms, it spills raw pages beside compressing others.

A guest that wakes up keeps the pages that have just returned: while those are most of its resident memory, records go to disk instead.
Cold records also replace each evicted page that returns within a quarter of the idle threshold, unless the disk is already being read. A scan displaces only records that were unread for 16 s.

A batch that compresses by less than an eighth stays in RAM, where it can be spilled. An isolated VM treats
its idle pages the same way. So does a VM that shares pages, if they match no stored ones and its domain's segments exceed a quarter of its guests.
An explicit eviction stores such pages anyway, or fails if they would take the minimums of VMs that `max_overcommit` still admits.

A page that is touched during its write stays in RAM. If a guest has so undone 500 ms of the writes for another VM's memory, its faults on staged pages are delayed for up to 500 ms.
