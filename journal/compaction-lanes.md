# Two lanes of compaction

All figures are single runs on a shared machine of 32 cores, whose load average was between 10 and 400. Sizes and counts are reliable; times are not.

## Problem

- **An eviction stopped while its VM settled.** A private scope had one round at a time, and a settling round took up to 8 GiB on one worker. No merge could run meanwhile, so the VM
  reached 204 segments and was refused. A VM that evicted 3 GiB during such a round made 23 MiB/s and had 189 refusals, against 96 MiB/s without the round.
- **`compact` left 80% of the cores idle** with 32 VMs of 256 MiB, and usually skipped a few MiB on a healthy host.

## Why `compact` was slow

A round may use the working reserve and half of the free budget. But an overcommitted host hands out all free memory as headroom, except 1/64. So the rounds had about 90 MiB while 4 GiB
were unused. That also cut the VMs into 420 to 440 rounds, and similar pages are found only within a round.

| Option | Result |
|---|---|
| A larger reserve | Not built. It takes the memory from every host at all times |
| No charge for the service's copy of an owned source | Not built. The VM may close the source and use the memory while a paused service still has the file |
| **A claim on headroom**, which the planner keeps free while rounds need it | Below |

The claim ranks below every VM's expected use, and exists only on an overcommitted host, since elsewhere it would make VMs reserve disk space for nothing. While it lasts, VMs have less headroom for an outage of the service.

| Blocks, 32 VMs of 256 MiB | Seconds | Cores in use | Rounds | Settled, MiB |
|---|--:|--:|--:|--:|
| 0.3.0, three runs | 25.7, 27.5, 30.3 | 4.9 to 5.8 | 418 to 442 | 1,187 to 1,190 |
| `8cfe7fd`, with a client of 0.3.0 | 14.8 | 14.9, with 21% of the machine idle | 78 | 1,147 |

With records, one task encodes a whole partition of at least 512 MiB, or the whole VM. The first version with records still charged a round all the workers, so few rounds ran: 70% of the cores were idle
with 300 VMs on a quiet machine. `450492d` counts one task per 131,072 pages. A round then needs about as much memory as its pages had: a third for the sources, a third for the outputs, and 850 bytes per page for the encoder's history.
A round with less would run, but leave its pages less dense for good, so it waits unless it is the only one.

**What remains.** The workers may take half of the working reserve, 1.5 MiB each, so a budget below 12 GiB has fewer than 32: 15 at 5.7 GiB. With 48 VMs of 128 MiB, 11 workers had 8 to 13 rewrites at a time until the tail.
32 VMs of 256 MiB also have the memory for only about ten full rounds. More cores would need workers that the claim pays for, several of them within one partition, or outputs that are reserved as they are written.

## Why it skipped

Any failed round ended the request for its segments. The logs showed three causes:

| Cause | Seen as | Fix |
|---|---|---|
| A round that was cut to the free memory had no slack, and its outputs were larger than planned | "5746311 bytes exceed the reserved 5744808" in 0.3.0; 4.1 MiB skipped | Three attempts, each with twice the estimate |
| The allowance for the outputs could not be extended within 4 s. The round had freed its memory, and the claim had expired | 170 MiB skipped in a development build with records | The round keeps that memory, and the claim lasts as long as the round (`edb32c5`) |
| A cancelled round, or a holder that missed one timeout on a saturated machine | By reading the code | A cancelled round is no failure. A silent holder gets 2 s more |

## Evictions first

Settling has its own queue and limits, so neither lane waits behind the other. Beside that:

- An isolated VM near its limit is examined after 10 ms instead of 300, and a merge takes one output's worth of pages. At 1.5 GiB/s, the 44 remaining descriptors last for half a second.
- A VM at the limit waits for the merge. A refusal costs it 250 ms, and nine end its eviction.
- The client validates moves on the thread that publishes. A message of 8,192 moves takes several times as long as a batch, so an evicting VM gets 512.
- Several rounds may extend one VM's allowance. At most two settling rounds relocate at a time, because sixteen would each miss their timeout.

Cancelling the settling round whenever a merge is needed was rejected: a VM that evicts steadily would never settle. It happens only if the merge lacks memory.

These were not measured apart. Together, at `8cfe7fd` with a client of 0.3.0, the VM above evicted 244 MiB/s during the round and 282 MiB/s without it, with no refusal.

## Settling early

A fast record is half as large again as a dense one, and cannot be spilled. But by the codecs' costs, a CPU second frees 0.27 GiB by eviction and 0.013 GiB by settling, and a small round finds few similar pages.
So a full host settles early only if the shortage has lasted for 3 s, and only VMs with enough fast pages. The first version did it for any segment of 5 s. The thresholds are arguments, not measurements.

**It does not work on a small full host yet.** In the short full-host scenario, with a budget of 304 MiB and steady writes, 1 to 4 of 180 MiB were dense. The cause was not traced; the collection lane
is always busy there, and the reserve is 5 MiB. That pool was within about 30 MiB of the VMs' minimums, and sometimes at its limit, where a base of 3.2 MiB was refused. A base within 1/64 of the budget
may now take half of that margin instead of an eighth. That ends the refusals, and leaves the pool as large as it was.

A copy used to reset the age of its pages, so a VM under churn was never settled. Outputs now have the mean age of their sources.

## Churn

Four VMs rewrite 3,000 random evicted pages a second on a host with 6% available. With records and a tolerance of 5%, compaction still wrote 13.7 bytes per byte published, though it encoded none of them.
A page cost 404 µs of CPU time against 153 µs in address order, most of it in the clients, which read both copies. The guess that copying is nearly free was wrong.

The tolerance now falls from 14% to 5% with the available memory, instead of at once. That gave 5.5 bytes and 246 µs, against 140 µs in address order.

A dense segment is encoded again when a copy would keep more than half of its garbage, as dead records that live ones refer to. At a tolerance of 5%, that is up to 19 encodings per dead page.
While a VM wakes up, that work is wasted and competes with its faults, so it is put off until the VM drops less than 1/128 of its pages a second. The gain of that was not measured.
Slow churn of dense pages with many references can still encode more than one page per page published; nothing counts that yet.

## Limits on cores, memory and encoding

**Compaction encodes at most one page per page published.** Settling uses that encoding. A page that needs none leaves it to the dense records that refer to dead ones; without it, they are copied together with those.
A trust domain that has lost a fifth of its pages may encode one more per lost page, and `coldpool compact`, a retired base and clients of 0.3.0 have no such limit. `compaction.encoded_page_count` in `status --json` counts them.

The times of early settling and of waking up are for an idle threshold of 120 s, and shrink with a shorter one.

While VMs wake up, and drop more than 1/128 of their pages a second, their segments are not settled early, and no dense record is encoded again.

| Settling | Workers | Memory |
|---|---|---|
| By age | A quarter | The working reserve, and unused headroom |
| While VMs lack memory | Half | The working reserve |
| For `coldpool compact` | All | The working reserve, and unused headroom unless VMs lack memory |

- An isolated VM is settled in rounds of 512 MiB to 1 GiB of pages, or all that are due, with one worker each. If `compact` has the memory for fewer rounds than cores, a worker gets as little as 96 MiB, which costs about 1% of density. A round needs about 1 GiB of memory per GiB of pages, until its outputs are written.
- On an overcommitted host, settling takes up to three quarters of the headroom that no VM is expected to use, and returns it 2 s after its last large round. A VM that needs the memory cancels rounds, which are repeated later.
- While rounds wait for memory, the working reserve grows out of free memory, by an eighth of what they are about to free and up to 1/32 of the budget. It shrinks at once if a VM is blocked.
- What a round leaves in use occupies the working reserve until it is reclaimed.

Evictions precede settling:

- A worker takes a step of a settling round, about 15 ms, only when no other task is queued.
- A VM that is evicting gets its new locations 512 at a time, between its batches.
- A VM at its limit of segments waits up to 2 s for a merge before it is refused. If that merge lacks memory, it cancels the settling rounds.

- Beside free budget, an isolated VM that is near its limit gets segments too large for the working reserve. On a full host, only the VM itself [frees those](../docs/memory-pressure.md).

- From 160 segments on, a VM's pages are stored again rather than shared through one more segment. Settling merges the copies. Beyond 32 GiB of evicted pages, that threshold rises by one per 256 MiB.
