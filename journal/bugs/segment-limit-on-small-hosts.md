# VMs reach their limit of segments on small or saturated hosts

Found by an independent model tester of long runs. It is fixed for isolated VMs beside free budget.

## Symptom

Eviction stops at 204 segments. With a budget of 1 GiB, an isolated VM of 1,280 MiB stopped after about 1,000 MiB.

Sixteen VMs of one sharing domain, with a full budget of 2 GiB on four saturated cores, were also refused for descriptors, and spilled 391 MiB within a minute.
Their pool was 1.31 times its compacted size, real memory stayed within the budget, and all pages were back from the disk 40 s after the load. That is one run of a development build.

## Cause

A segment must be small enough to be rewritten within the working reserve, which is 1/128 of the budget and at least 8 MiB. On a small host, 204 of them hold a fraction of the budget.
The same reserve bounds the speed of compaction on a full host. Ending the [permanent loans](compaction-exceeded-budget.md) changed neither.

## Fix

Once an isolated VM holds more than 160 segments, a merge may make segments of 1/32 of all that it holds, as far as the free budget pays for the round.
On a full host compaction passes over such segments. Their garbage stays bounded, because the VM frees its sparsest segment by itself.

A VM of a sharing domain cannot do that, so its large segments could keep their garbage for good. It keeps the old limit. A reserve of about 1/50 would lift that, and would take
the capacity from every host.

## Cost

`compact` skips the large segments while the host is full. No format or message changes, and running VMs get the fix.

## Tests

`kernel/full_host.rs`: `vm_on_a_small_host_evicts_more_than_segments_of_the_usual_size_can_hold`, which stopped at 204 segments before, and
`known_issue_sharing_vm_on_a_small_host_reaches_its_limit_of_segments`. The saturated host depends on speed, and has no test.

## A second look at the saturated host

Twelve sharing VMs with a full budget of 1.5 GiB on three cores got 2,700 `descriptors` refusals, all for 204 segments. That explains such refusals with few VMs. The pool was 1.34 times its compacted size.

A trace showed that none of the last 60 rounds was a merge. Under load each segment's estimate of garbage reaches its size, which outranks every merge. Putting merges first was tried, in one run of a development build each:

| After 66 s | Segments | Pool | Spilled | Refusals |
|---|--:|--:|--:|--:|
| As it is | 645 | Not recorded | 341 MiB | 1,248 |
| Merges first | 395 | 1,109 MiB, from 848 | 258 MiB | 1,012 |

The VMs stayed at the limit, and the pool grew, where it had stayed below 971 MiB in a release build. So that was dropped. The rounds of about 5 MiB are the bound.

Incoming precopy had once stalled for 10 to 20 s on such a host. That did not recur: six stand-ins that wrote 512 MiB in order on full hosts waited at most 1.1 s for a page. No real QEMU was tried.
