# An independent check of the promises

## Problem

The fault harness was written together with the product, so the two can share a wrong assumption. A model that had written
neither built a second check from the documents: a C program on the public API, a driver that injects failures, and an auditor
that replays each VM's record. It shares no code with the harness and is not in the repository.

## Result

Four seeds of 12 minutes on `5a84a7f`, each with 8 to 16 VMs in three domains, on 8 cores with Linux 7.3. The driver injected
941 failures into the service, 402 into VMs and 34 into spill files.

| Promise | Observed |
|---|---|
| P1 | 217 million reads, none wrong |
| P2 | The longest stall of a guest thread was 0.63 s |
| P3 | 1,684 files scanned, none with another domain's content |
| P4 | The 34 damaged VMs stopped with an error, and no other did |
| P5 | The kernel's peak was 81% to 93% of the budget |

The check caught five planted bugs, one of them only after its workload was extended. It does not cover `coldpool run`, socket
permissions or corrupt segments. `tools/check-promises` passed on the same commit, with 1,658 failures and 10^9 reads.

## Findings

- In a VM that spills without pause, unregistering took up to 51 s, and an eviction with a 2 s timeout up to 26 s. The guest kept
  running. [Both are fixed](calls-while-spilling.md).
- The first handling of a [leftover staging page](leftover-staging-page.md) could free the only copy of a page. It is fixed.
- Review found four gaps in the [bypass of fresh huge pages](readahead.md#huge-pages), which random testing had not. They are
  fixed, and each has a regression test.
- Three tests had become weaker when they were changed after a failure, and were tightened again.
