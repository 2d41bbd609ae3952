# Compaction under churn and on a full host

The machine had a load of 50 to 130 on 32 cores, and 13% to 40% of steal time. Each figure is one run on 4 cores unless it says otherwise. Sizes and counts are reliable; times compare only within a row.

## Problem

- On a compressed day, 96% of the pool was in the fast tier, because `settle_after` did not follow the idle threshold.
- A scope kept 14% of garbage however slowly it made it. The store assumed a whole page for each dropped reference, and each query read every record of every candidate.
- Nothing bounded the encodings: at a tolerance of 5%, freeing retained records could cost 19 per dead page.
- After a wake-up on a small full host, collection freed a tenth of the garbage in 30 s.

## The day

`coldpool-sim day --seed 1 --vms 256MiB,2x128MiB --threshold 3s --start 13h --length 30m --warm-up 30m`. The oracle's ratio is 2.82. The reclaim policy is that of `62eadae`, and the pool's ratio includes kept copies.

| Build | Fast and dense tier, % of the guests | Evicted bytes per stored byte | Rewritten per byte published |
|---|---|--:|--:|
| Settling after 2.5 thresholds (`80b0323`) | 4.1, 19.0 | 2.53 | 1.1 |
| And a tolerance of one threshold's garbage (`8cbea1d`) | 4.7, 16.9 | 2.62 | 1.7 |
| The same, settling after one threshold (not merged) | 2.3, 18.3 | 2.72 | 1.5 |

The last row gains 4% of the pool. It was not taken, because its cost in encodings was not counted, and a guest that wakes again should find fast records.
In a trace of the largest VM, the segments held 17% more pages than were evicted. Retained records were under 2% of the dense ones, so the guess that they dominate was wrong for real pages.

Small rounds find few references. Four guests without bases take 494 MiB in whole rounds, 505 in rounds of 64 MiB, 524 in rounds of 4 MiB, 562 with one page of history, and 700 with zstd per page.
So even scattered pages leave 25% for garbage and the fast tier before the pool is as large as zstd's.

## The bound on encodings

Each published page pays for one encoding (`credit.rs`). Settling uses it, unless the page dies first or equals another. In the day above, that left more credit than the VM had pages.

| Option | Verdict |
|---|---|
| One more encoding per dead page | Two per page published |
| Credit from publications only | A scope that only shrinks could never free its retained records |
| **That, plus what a scope lacks of its largest size, from a fifth on** | Garbage that comes and goes explains up to a fifth, and made the first version exceed the bound |

The test on processes once exceeded the bound by 101 of 6,656 pages, in a run with 18 rounds instead of the usual 23 to 28. The likely cause is garbage of more than a fifth, whose collection looked like shrinking; 40 further runs did not repeat it.
An isolated VM's largest size is now limited to its regions, and a client that drops more than 1/32 of its references reports every 200 ms instead of every second.

A query now reads only tables. Retained records are those without a fingerprint, and count as garbage only with the credit to free them, and from 1/16 of the live bytes on.
Random rewrites of evicted pages on a nearly full host cost 210 µs each and 5.0 bytes per byte published, against 82 µs in address order.

## A full host

Eight VMs of 360 MiB write 40% of their pages at once, with 1.2 GiB of fast segments. The first row had a budget of 2,048 MiB, and the others 2,150.

| Build | Wake-up, s | Rewritten during it, MiB | Segments after it, and 20 s later, MiB | A round, ms |
|---|--:|--:|---|--:|
| Before | 7.9 | 117 | 1,155, 1,159 | 50 to 300 |
| An extended reserve, and no round without its memory | 12.2 | 365 | 1,021, 788 | 200 to 700 |
| And no yielding, and one task for all surveys (`8cbea1d`) | 6.3 | 663 | 924, 811 | 20 to 250 |

- A round was "alone" whenever no other ran, although publications held most of the reserve. It then started with too little and failed, or put its segment off for 5 s. One round in six failed.
- Outputs counted as wholly dead until their first query, so they outranked real garbage.
- Yielding every 60 µs left a copy about a tenth of a saturated core.
- A claim on headroom cannot help, since growing VMs have none. The extension takes free memory before they do.

Not built: an isolated VM that copies its own live records. It would need no round trip and no second charge for the source, and would work during an outage, but is a second collector.
Early settling still gets few rounds while collection is busy.

## `compact` on a small host

32 VMs of 256 MiB have 15 workers, and the memory for about ten rounds. Since `83ab1f2` a request pays for further workers, and divides a round among them if memory limits the rounds.
On 32 saturated cores, 11 to 20 workers were then runnable until the last third, and three runs skipped nothing. **It was not timed on idle cores.**
Memory stands in the way: a round of 256 MiB reserves 75 MiB for its sources, 84 for outputs that take 35, and 47 for history and layout. Reserving less for outputs needs rounds that may end with some sources uncopied.

## The encoder

Sizes are those of four tuning guests with bases, 250.7 MiB at first.

| Change | Size | Time |
|---|--:|---|
| **Prefetching the history's and the base's buckets** during other work (`ae66b4b`) | 0 | -4% of encoding |
| **Copying references to bases**, and verifying no base page if both segments hold one copy (`46d1ddc`) | 0 | With the row above, `memmove` fell from 0.80 to 0.31 of the parser's samples |
| **A match replaces the earlier ones that it covers** (`2ab063f`) | -0.56% | Fewer sequences |
| **Chains of depth 4, 128 samples per sequence model, weaker candidates, a higher price of new offsets** | -0.3% | |
| **Stripes in proportion to the segment** (`1fd41ab`), with segments of 16, 4 and 1 MiB | 0, -0.4%, -3% | |
| A second lazy step; prices by the last offset into each reference; that offset as a candidate | -0.03%; 0; -0.02% | |
| Half the price of decoding time for cached pages | -0.5% | 2.3 records per fault instead of 1.9 |
| A hash table of half the size; choosing the literals' family from 32 samples first | +0.06% | Slower; no faster |

The stripes explain why `estimate` missed a small pool by 16%: one stripe filled a segment of 2.5 MiB, so no later page could follow its references.

**The decoder did not get faster.** Its loop over sequences takes about 45 cycles for 135 instructions, so shorter chains of loads could gain a quarter of one third of its time. That was not built.
Two copies of one program differed by 15% in decoding, presumably by the placement of the tables' pages. Reading takes 1.3 records per page in order, and 1.9 per fault; fewer cost density.

## Result

`coldpool-sim bench --rows ratio` on the 8 held-out guests of a new corpus (4,102 MiB), at `1fd41ab` and with 0.3.0, at once on the same cores.

| Domain | Settled segments, MiB: 0.3.0, now | Net ratio: 0.3.0, now | CPU-s per GiB of both stages: 0.3.0, now |
|---|---|---|---|
| Isolated, with bases | 679, 626 | 5.20, **5.55** | 21.7, 11.7 |
| Isolated | 1,223, 1,133 | 3.27, 3.51 | 25.3, 20.0 |
| Sharing | 764, 749 | 5.11, 5.20 | 25.8, 17.3 |

With bases, the gain is 6.7%, and was 6.2% before the changes to the encoder. A third of this pool is one nearly incompressible guest.
The CPU time is 0.54 of 0.3.0's here, and was 0.55 and 0.64 in two pairs that ran one after the other. That needs a quiet machine.

On an emulated host with Linux 6.12, the same guests reach 2.56 in zram with zstd, 1.45 with KSM, and 3.89 with both.
