# An independent check of the promises

## Problem

The fault harness was written together with the product, so the two can share a wrong assumption. A model that had written
neither built a second check from the documents: a C program on the public API, a driver that injects failures, and an auditor
that replays each VM's record. It shares no code with the harness and is not in the repository. Another such model reviewed
every change since 0.1.0, extended the check, and repeated it; so did a third after `716a98d`.

## Result

Four seeds of 12 minutes on `cc6b454`, each with 8 to 16 VMs in three domains, on 8 cores with Linux 7.3. The driver injected
753 failures into the service, 387 into VMs and 32 into spill files.

| Promise | Observed |
|---|---|
| P1 | 282 million reads, none wrong |
| P2 | The longest stall of a guest thread was 0.45 s. Each run ended with every VM reading its memory without a service. |
| P3 | 2,429 files scanned, none with another domain's content |
| P4 | 32 VMs stopped with an error, each with a damaged spill file |
| P5 | The kernel's peak was 78% to 97% of the budget |
| No leak | After all VMs had left, the service held no memfd, and charged at most 8 KiB more than at its start |
| Calls return | An eviction with a timeout of up to 2 s took at most 3.6 s, unregistering 5.0 s, and registering 12.4 s |
| Compatibility with `716a98d` | Two more seeds drew the build of each VM and each service start at random: 161 million reads, no violation |

On the same code, `tools/check-promises` passed with 1,694 failures and 10^9 reads, `tools/check-planted-bugs` caught all seven bugs,
and `tools/check-guests --small 716a98d` passed. Several scenarios took longer than on record, so the two builds alternated on the same machines:

| Scenario | Runs of each | `716a98d` | `cc6b454` |
|---|---|---|---|
| `storm`, time to drain | 8 | 22 to 27 s, mean 23.9 s | 18 to 25 s, mean 22.0 s |
| `storm`, refusals for `budget` | 8 | 1 to 4 | 1 to 16 |
| `recovery` | 4 and 3 | 1.19 to 1.33 s | 1.18 to 1.31 s |
| `reference-race`, alone | 4 | 105 to 137 s, mean 118 s | 115 to 151 s, mean 133 s |

The machines differ more than the builds. The additional refusals and the slower reference race were not traced to a cause.

On `e86e4ab`, two more seeds found no violation in 142 million reads, `tools/check-promises` passed, and no page was evicted early.

On `fd30f90`, the author of the idle policy ran the unchanged check: four seeds of 5.5 minutes, with 149 million reads and none wrong. One seed reported a violation of P4.
A VM whose spill file the driver had damaged got `-EIO` from `coldpool_unregister_region`, as the header documents, and the check accepts only success or `-ENOMEM` there.
The check has not been corrected, and the seed was not repeated.

The same check on `0adec85` found no violation in 262 million reads, nor in 126 million with builds mixed with 0.1.0. Five more seeds ran
on a build that differed from it only in a limit on idle sweeps, which was then dropped. Their longest unregistration took 6.2 s.

The check does not cover `coldpool run`, socket permissions, corrupt segments, or VMs with several regions. On `5a84a7f` it
caught five planted bugs, one of them only after its workload was extended.

## Is a page evicted before the threshold?

A growing edge stages the pages of one probe at different times, so an early eviction became an easy mistake, and no promise forbids it.
A separate program reads each page of 512 MiB at intervals below the threshold, in windows that shrink, and never again after a
random time. Any refault is then an early eviction. With thresholds of 1, 4 and 24 s, on both page sizes, 20 million reads caused none,
while 55% to 100% of each VM was evicted. Two VMs with intervals above the threshold had 4,262 and 8,091 refaults.

The first version reported 763 refaults in one VM. Its reader had fallen behind, to an interval of 2.5 s under a threshold of 1 s.
It now drops a page whose read would be late. The reader falls behind on `716a98d` too, and no single read took over 33 ms.

## Does the workload reach the new code?

### Up to `716a98d`

Review showed two gaps. The idle thresholds were at most 1 s, but touch rates were measured only above 18.75 s. And no page was
made for the codec's filters. So two VMs of each run were given a long life under a threshold of 19 s, and pages include hexadecimal text
and pointer tables. A build of `8b1167f` with trace statements then ran four seeds of 7 minutes, with 247 admitted VMs:

| Path | VMs that took it |
|---|---|
| A batch is published before the previous one is validated | 86 |
| Another message arrives before that batch's credit | 87 |
| A page leaves its batch before validation | 231 |
| A batch is aborted | 226 |
| A `Reclaim` takes several turns | 151 |
| The connection closes between two turns | 84 |
| Spilled pages are restored in bulk | 44 |
| One of them changes during the read | 34 |
| A huge page is measured, then split | 18 |
| A huge page is measured, then kept whole | 16 |
| A partly decoded block is decoded further | 237 |

Batches overlap only while memory is plentiful, so the run with the lowest budget never took the first two paths.

### Since `716a98d`

Touch rates are now measured only above 23.4 s, so the threshold of the long-lived VMs rose to 24 s. A third of the other VMs keep one
window of each chunk hot, and write, read and discard in its edges. A build with trace statements, which had the growing edges and the
compaction of `f0b2428`, ran four seeds of 5 minutes, with 200 admitted VMs:

| Path | VMs, on 4 KiB pages | VMs, on a split huge page |
|---|---|---|
| A huge page is split in place | | 89 |
| The same after a measurement | | 16 |
| An edge grows | 189 | 85 |
| A grown edge is touched | 189 | 83 |
| Pages of it are discarded | 172 | 65 |
| Pages of it are published during the probe | 138 | 29 |
| Pages of it are spilled during the probe | 129 | 54 |
| It is found cold | 183 | 81 |

In 95 VMs a tick omitted the scan for direct I/O, and 181 validated moves both with and without decoding. Of the service's processes,
221 copied fast blocks and 11 dense ones, 170 kept a block of several owners whole, and 217 closed segments at the end of a round,
19 of them after a cancellation. Four VMs rejected a move. Two further seeds traced that: the VM did not hold the target segment,
and the content never differed.

## Findings since `716a98d`

- Once the workers closed released segments, an admission was judged while their memory was still charged. After a VM with 1.6 GiB of
  segments had exited, its replacement was refused for 40 to 160 ms, against less than 40 ms before. An admission now waits for the close.
  It is still refused until the service has released the segments, as before.
- Rebalancing at first did not count the segments that such an admission waits for, so another VM spilled 61 to 123 of its
  128 MiB for a minimum above an equal share; one second later, the same request caused no spill. It counts them now.
- Three assertions of the idle policy's tests changed, and one test of the wait policy was replaced. One assertion is weaker: 99% of the scattered cold
  pages in huge pages must leave within an hour, instead of all. The lower limit on touches of split pages costs that; the simulation reaches 99.8%.
- Of eight mutations of the two policies, the tests caught seven, including both that evict a grown edge early. The eighth lets
  an edge grow again after the edges have met and one is touched, which can only cost faults.

## Findings from 0.1.0 to `716a98d`

- A `Reclaim` in turns reported the allowance that it had given up only at its end. A region that was registered meanwhile was
  judged by the old allowance: in the regression test, a VM was left with 26 MiB against a minimum of 97 MiB. Review found it;
  random testing could not, with one region per VM. The client now answers the `Reclaim` before it asks for admission.
- The planted bug in the fault thread no longer matched the source. Its pattern is corrected.
- No test was weakened. Two figures changed their meaning: the latency benchmark no longer includes the time in which other VMs
  prepare, and the demo measures its ratio after a merge instead of during one. Neither is comparable with that of 0.1.0.

## Findings before 0.1.0

- In a VM that spills without pause, unregistering took up to 51 s, and an eviction with a 2 s timeout up to 26 s. The guest kept
  running. [Both are fixed](calls-while-spilling.md). In mixed runs, a client of 0.1.0 still took 19 s for an eviction.
- The first handling of a [leftover staging page](leftover-staging-page.md) could free the only copy of a page. It is fixed.
- Review found four gaps in the [bypass of fresh huge pages](readahead.md#huge-pages), which random testing had not. They are
  fixed, and each has a regression test.
- Three tests had become weaker when they were changed after a failure, and were tightened again.
