# An independent check of the promises

## Problem

The fault harness was written together with the product, so the two can share a wrong assumption. A model that had written
neither built a second check from the documents: a C program on the public API, a driver that injects failures, and an auditor
that replays each VM's record. It shares no code with the harness and is not in the repository. Another such model reviewed
every change since 0.1.0, extended the check, and repeated it.

## Result

Four seeds of 12 minutes on `0adec85`, each with 8 to 16 VMs in three domains, on 8 cores with Linux 7.3. The driver injected
796 failures into the service, 386 into VMs and 34 into spill files.

| Promise | Observed |
|---|---|
| P1 | 262 million reads, none wrong |
| P2 | The longest stall of a guest thread was 0.49 s. Each run ended with every VM reading its memory without a service. |
| P3 | 1,310 files scanned, none with another domain's content |
| P4 | 32 VMs stopped with an error, each with a damaged spill file |
| P5 | The kernel's peak was 76% to 95% of the budget |
| No leak | After all VMs had left, the service held no memfd, and charged at most 10 KiB more than at its start |
| Calls return | An eviction with a timeout of up to 2 s took at most 3.2 s, unregistering 4.6 s, and registering 12.2 s |
| Compatibility with 0.1.0 | Two more seeds drew the build of each VM and each service start at random: 126 million reads, no violation |

On the same code, `tools/check-promises` passed with 1,535 failures and 10^9 reads, and `tools/check-planted-bugs` caught all seven bugs.
One storm took 27 s against the 19 s on record, so the old and the new build alternated on four machines. Eight runs of each took
16 to 24 s and 16 to 27 s, with means of 21.3 s and 21.7 s: the machines differ more than the builds.

Five more seeds ran on a build that differed only in a limit on idle sweeps, which was then dropped. They found no violation, and
the longest unregistration took 6.2 s.

The check does not cover `coldpool run`, socket permissions, corrupt segments, or VMs with several regions. On `5a84a7f` it
caught five planted bugs, one of them only after its workload was extended.

## Does the workload reach the new code?

Review showed two gaps. The idle thresholds were at most 1 s, but touch rates are measured only above 18.75 s. And no page was
made for the codec's filters. So two VMs of each run now live long under a threshold of 19 s, and pages include hexadecimal text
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

## Findings since 0.1.0

- A `Reclaim` in turns reported the allowance that it had given up only at its end. A region that was registered meanwhile was
  judged by the old allowance: in the regression test, a VM was left with 26 MiB against a minimum of 97 MiB. Review found it;
  random testing could not, with one region per VM. The client now answers the `Reclaim` before it asks for admission.
- The planted bug in the fault thread no longer matched the source. Its pattern is corrected.
- No test was weakened. Two figures changed their meaning: the latency benchmark no longer includes the time in which other VMs
  prepare, and the demo measures its ratio after a merge instead of during one. Neither is comparable with that of 0.1.0.

## Findings before 0.1.0

- In a VM that spills without pause, unregistering took up to 51 s, and an eviction with a 2 s timeout up to 26 s. The guest kept
  running. [Both are fixed](calls-while-spilling.md). In the mixed runs above, a client of 0.1.0 still took 19 s for an eviction.
- The first handling of a [leftover staging page](leftover-staging-page.md) could free the only copy of a page. It is fixed.
- Review found four gaps in the [bypass of fresh huge pages](readahead.md#huge-pages), which random testing had not. They are
  fixed, and each has a regression test.
- Three tests had become weaker when they were changed after a failure, and were tightened again.
