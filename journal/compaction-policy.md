# When and what to compact

A sealed segment cannot shrink, and one live page keeps all of it. The target is a pool within 1.25 times the size of
a fresh pool with the same live pages, for few copied bytes. Without compaction, a pool that lost 90% of its pages to
refaults is 7.6 times too large (459 MiB against 60 MiB).

The figures come from `coldpool-sim longrun`, on synthetic pages, with sizes from `/proc`. Except under
"Fewer surveys", each comparison ran once, on a shared machine, so they give sizes and no times. [Compaction](../docs/compaction.md) has the present rules. Write
amplification is the bytes that publication and compaction wrote, per byte that publication wrote.

## The garbage threshold

`longrun churn --vms 30 --vm-mib 32`: 20 rounds. Each replaces a tenth of the VMs and makes Zipf accesses, half of
them writes. A twin host makes the same changes and then evicts into an empty pool. Builds differed only in
`MIN_GARBAGE_PERCENT`.

| Threshold | Size against the twin, mean | Worst round | Bound, 1 / (1 - threshold) | Write amplification | Segments |
|--:|--:|--:|--:|--:|--:|
| 5% | 1.034 | 1.068 | 1.05 | 5.05 | 76 |
| **14%** | 1.048 | 1.085 | 1.16 | 4.04 | 89 |
| 30% | 1.088 | 1.114 | 1.43 | 2.78 | 107 |

The expectation was that amplification falls as 1 / threshold, so threefold from 5% to 14%. It fell by a fifth. Garbage
arrives in steps here: a VM that exits kills its share of each segment at once, and a step above both thresholds costs
the same copy under either. The 5% row also exceeds its bound, because up to 1/32 of a segment's pages may die before
it is surveyed again.

30% is the best value for this workload: 4% more memory for a third fewer writes. It was rejected for its bound. Guests
that all touch a quarter of their cold pages leave every segment just below it, at 1.33 times the fresh size, and nothing
would ever free that. 14% and the unsurveyed 1/32 together stay under 1.21.

## Fewer surveys

A survey makes every holder scan its page table, and those scans [delayed the guests' faults](fault-latency.md). Release 0.1.0 surveyed a
segment whenever the dropped references reached 1/32 of its pages, although a shared page dies only with its last holder. Two rules
make surveys rarer:

- **Margin** (`22842be`). A survey that finds less than 14% of garbage knows each live page's size and holders. Taking the pages with
  the fewest holders per byte first gives the fewest references that must be dropped before 17% of the bytes are dead. The next survey waits
  for that many. 17% keeps the bound of 1.21 from above.
- **Burst** (`0fbbaa6`). Pages that are copied during a burst of refaults die at once. A survey now waits until a segment has had no
  report for 300 ms, which exceeds a client's report interval of 200 ms, but at most 1 s.

Each cell is three runs, with the builds alternating on machines of 8 virtual cores. The last four rows are `67e7e59` with the rules
switched off in the source.

| Build | `churn --vms 30`: write amplification | Size against the twin, worst round | `garbage gradual-refault --vms 100 --vm-mib 64`: MiB rewritten |
|---|--:|--:|--:|
| Release 0.1.0 (`1d82d46`) | 4.26, 4.33, 4.42 | 1.044 | 527, 709, 878 |
| Neither rule | 4.24, 4.25, 4.27 | 1.041 | 546, 563, 853 |
| Margin | 4.22, 4.28, 4.29 | 1.038 | 478, 543, 839 |
| Burst | 3.76, 3.78, 3.84 | 1.037 | 555, 590, 807 |
| **Both** | 3.74, 3.79, 3.86 | 1.036 | 572, 750, 814 |

The margin saves surveys and no copies. The burst rule saves 11% of the writes with 30 VMs. It shows no gain when the refaults never
pause, as in the last column, where 141 MiB stay live and the runs of one build differ more than the builds. Three more pairs on another
machine gave 237, 401 and 676 for the release, and 398, 596 and 678 for `0adec85`.

With 300 VMs, the release against `0adec85`:

| | Release 0.1.0 | Both rules |
|---|--:|--:|
| `churn`: write amplification | 5.69, 5.70, 5.75 | 5.47, 5.52, 5.54 |
| `garbage refault --vm-mib 64`: first round, s | 0.22, 0.25, 0.27 | 0.84, 0.84, 1.05 |
| The same: last segment freed, s | 6.4, 7.2, 7.7 | 7.2, 7.4, 7.7 |
| `soak`, one run each: write amplification | 5.07 | 5.10 |

The gain shrinks to 4% in the churn, and to nothing in the soak. The price is that collection starts 0.6 to 0.8 s later.

Two single runs looked like regressions. A paused holder kept 357 MiB instead of 253, but three more runs of each build gave 260 to 361
against the release's 288 to 364. `full-budget` rewrote 261 MiB instead of 75. Over ten runs it rewrote 73 to 261 MiB (median 121), and the release
101 to 176 MiB in six (median 115). The slower runs rewrote more; why the range is wider now was not found.

## Merging for descriptors

The first policy merged a crowded client's or service's 96 smallest segments, whatever their size. Under a low
descriptor limit there are fewer than 96, so every merge copied the whole pool to absorb a few new pages. The textbook
answer is to merge only when each segment at least doubles, which bounds the copies of a page by a logarithm. It gained
almost nothing, and requiring fourfold growth only halved the waste.

The real cause was elsewhere. A segment must fit the compaction reserve, 1/128 of the budget, so under a small budget a
round splits its output at a few MiB. Those outputs still counted as small, and were merged into outputs of the same
size for ever. Now a segment of more than half the maximum size is left alone.

MiB rewritten by `longrun trickle`, which evicts four pages at a time:

| Policy | `--vms 8 --vm-mib 8 --descriptor-limit 200`, pool of 11 MiB | `--vms 1 --vm-mib 256`, pool of 75 MiB |
|---|--:|--:|
| The 96 smallest | 178 | |
| Twofold growth | 163 | |
| Fourfold growth | 88 | 3,255 |
| **Fourfold growth, and not above half the maximum size** | 23 | 145 |

Published segments were exempt from that limit, because merging groups their pages by holder. With one holder there is nothing to group, and a full
one is now left alone too (`b1431ab`).

Merging only when descriptors are scarce left the count of the service's descriptors to the rhythm of settling. In the soak,
idle tracking makes 20 small segments a second:

| Segments below 1,024 pages are merged | Descriptors of the service, after five minutes | Write amplification |
|---|--:|--:|
| By settling, or when crowded (23 minutes) | 1,585 to 5,277 | 3.9 |
| **Also in bulk, 96 at a time** (30 minutes) | 620 to 882 | 5.0 |

The second build also had a newer idle tracker and publication path, so not all of the extra writes need be due to merging.

## A low descriptor limit

The first test lowered the limit of an empty service, and passed. Restarting the service under a limit below the number of
existing segments found three bugs:

- Fetched segments took every descriptor, so 222 of 300 VMs could not reconnect. A segment is merged only when all its
  holders answer, so nothing was ever freed. Descriptors are now reserved for the VMs in the ledger.
- Every VM was asked for all spare descriptors at once. What did not fit was dropped and never asked for again: about 240
  segments of 40 VMs stayed out of compaction's reach.
- A source that its holders had released was no longer counted while its round still had it open, and the service reached
  its limit in one run of ten.

## Pages that die during a round

Clients report dropped references per segment, and a survey follows when 1/32 of a segment may have died. But a page that
dies between the survey and the switch is copied, and nobody ever drops a reference to the copy. The scenarios paused the
service while they made garbage, which hid this. With a refault placed in that window, the pool stayed at 1.73 times its fresh
size (`longrun paused-holder after-refault --vms 2 --vm-mib 16`). Every output is now surveyed once.

## When settling gains nothing

A dense block has fewer pages where it would be slow to decode. The synthetic pages of a single VM have no similar pages to make
up for that, and grew by 4.6% (18.9 to 19.8 MiB). Predicting the gain from a sample would save CPU time, but the gain comes from
the arrangement of all pages of a round, which a sample lacks. So the round encodes everything, compares, and discards a larger copy.
Its sources are not tried again until the service restarts.

A settling round is cancelled when a quarter of its pages die, so that the garbage need not wait for it. At first any holder's exit
counted as the death of all pages of its segments. An exit now counts as that holder's equal share, and in the soak, where a VM exits every
second, rounds of 30 s run to their end. The guess that cancelled rounds caused the soak's thousands of small segments was wrong: their number
did not fall until they were merged in bulk.

## Garbage in settled segments

Collection encodes fast, to return memory quickly. At first it did so for settled segments too. But on real guests a fast
encoding is 1.27 to 1.52 times the size of a dense one ([block-encoding.md](block-encoding.md)). By that arithmetic,
collecting 14% of garbage grows a segment by up to 31% until it is settled again, and writes it twice. The scenarios
could not show this, since synthetic pages gain little from settling; it was found by reading the code.

A settled segment with 14% to 40% of garbage now is settled again at once. With more, a fast copy is smaller in any case.
On 18 real guests, a settled pool that lost 90% of its pages to refaults shrank from 1,019 to 216 MiB, which is 0.92 times a fresh
first pass and 1.09 times a fresh settled pool, and to 196 MiB once settled again. The range from 14% to 40% has not been measured by itself.

Settling also used to wait until its domain had no other round, which a large, busy domain may never reach. Now only
the operator's `compact` waits, so that it finds similar pages across all segments.

## Paused holders

A holder that does not switch keeps its old segment, so copying that segment only adds memory. Two rules prevent
repeated copies. A segment is not selected while one of its holders is silent. And if the holder stops after the
survey, when the copy is already under way, a later round finds its pages in the index and moves them without a copy.
With a holder paused at either moment, each live byte was written once: 8.7 MiB for a fresh size of 8.8 MiB
(`longrun paused-holder --vms 10 --vm-mib 32`). The price is that the garbage in the paused holder's segments stays:
the pool remained at 38 and 42 MiB, of 59 MiB, until it resumed.

A holder that kept reporting but never finished its switch could keep a round, and its memory, for ten minutes, and one
domain could fill every round slot. A round now gives up on a holder that has taken no message for 15 seconds, and half
of the slots are kept for domains without a round.

## Not tried

- Choosing segments by cost and benefit with age, as log-structured file systems do. Pages that survive one collection
  are probably colder, so a lower threshold for old segments and a higher one for young ones should write less.
- Giving each VM's private pages their own segment at publication. An exit would then free them without a copy, but
  a storm would need one descriptor per VM and batch.

## One score

The sections above describe release 0.1.0. `4db473a` replaced its thresholds per segment with one score, bytes freed per byte copied, and one
tolerance per scope. The sparsest segments go first, so the others have time to lose more pages.

MiB rewritten and published by one running guest of 1 GiB, isolated and without bases, in one run:

| Requests/s | Release, first 67 minutes | `af650d9`, first 67 minutes | Release, minutes 33 to 67 | `af650d9`, minutes 33 to 67 |
|--:|--:|--:|--:|--:|
| 5 | 1,478 / 508 = 2.9 | 708 / 543 = 1.3 | 133 / 26 = 5.1 | 70 / 31 = 2.3 |
| 100 | 1,674 / 485 = 3.5 | 642 / 478 = 1.3 | 394 / 65 = 6.1 | 196 / 85 = 2.3 |

The gain includes that of [kept references](kept-references.md), and was not measured alone. The steady state misses the target of 2.
Recompression alone costs about 0.8. If garbage is spread evenly, a tolerance of 14% selects segments with about 27%, which copy 2.7 bytes per byte freed.
Rewriting a dense segment only when half of it is dead would bound the total by 2, but lets the pool reach twice its compacted size. That was not measured.
