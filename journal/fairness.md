# Who gives up memory on a full host

## Problem

Seven quiet VMs of 512 MiB each use a hot set of 200 MiB, well within an equal share of a 4 GiB budget. Beside one VM that rewrites 4 GiB at random, they stalled for 20% to 50% of the time.

The suspected cause was that the planner never asked a VM under pressure to compress. That is half of it. The other half is that the planner had no notion of a share above the level
of spilling: any VM's imminent use made every quiet VM compress, down to its minimum. The simulation separates the two, in the table below. Asking the thrashing VM too does not protect the others,
and a share alone leaves a waking VM without memory.

## Design

`core/budget/fairness.rs` has the rules, and [the manual](../docs/memory-pressure.md#between-vms) their effect. A client's claims have a new level between its minimum and its use:
what it is about to use within its share. The share is the capacity divided by the number of guests. It is part of each client's summary, so decisions stay logarithmic,
and all summaries are recomputed when it has moved by 1/64.

## What each rule gains

From `tests/budget_model/fairness.rs`, in simulated time, with one rule off at a time. Its guests touch their working sets uniformly and compress 3:1, so the figures compare rules and predict nothing.

| Rule | Measure | Without | With |
|---|---|--:|--:|
| A VM within its share gives nothing to one beyond it | MiB of its working set that a quiet VM loses in 120 s beside a thrashing VM | 329 to 379 | 0 |
| | The same beside an incompressible VM | 6,151 to 9,859 | 0 |
| | The same beside a growing VM, in 158 s | 6,028 to 6,429 | 0 |
| | The same until two more VMs have booted | 170 to 1,042 | 0 |
| A VM under pressure pays for claims within a share | Resident MiB of a VM 3 s after its working set grew from 200 to 400 | 203 | 400 |
| Half of the watermark is kept for such claims | MiB that this VM evicts meanwhile | 43 | 3 |
| Stall is remembered, with a half-life of 30 s, and orders the victims | Stall of a steady VM beyond its share, beside a larger thrashing one | 35% | 1.1% |
| The largest active VM gives to a smaller one | That stall | 45% | 1.1% |
| | Resident MiB of two equal thrashing VMs, of which one started first | 3,038 and 305 | 1,682 and 1,662 |
| An overdue compression is cancelled under pressure | MiB that a quiet VM loses after its neighbor began to thrash during a reclaim | 730 to 1,001 | 0 |
| Shared segments count toward their holders' shares | The growing VM, in a domain that shares pages | 0 | 0 |

The last rule gains nothing there, because 1.5 GiB of segments still leave a share above the quiet VMs' use. It is for segments that take more of the budget than that.

With real processes, on four cores of a loaded machine, the quiet VMs of the problem above had no fault at all in 56 s beside the thrashing one, in each of three runs:
with the client of 0.3.0, with the new segment format, and with the new reclaim policy too. Those were debug builds, with a free floor of 8 GiB on the spill disk.
What the rules cost a host whose VMs all wake or thrash together was not measured.

## Wrong guesses

Each of these passed the simulation and failed with real processes.

- **Ask the thrashing VM to compress.** Under pressure, the client keeps what it compresses for its own faults, and never answers. After 2.5 s it passed for paused, its memory for unreclaimable,
  and the quiet VMs stalled 57% of the time. A reclaim that may spill takes half of every step, and still compresses first, so that is what such a VM gets.
- **A declined reclaim means that the client has nothing to give.** A thrashing VM often declines one of unused allowance, which hid it for 500 ms. Now only a declined spill or a stall does.
- **A client that makes no progress for 2.5 s is paused.** On saturated cores a thrashing one takes that long, and a quiet VM lost 6 MiB in one of two runs of the whole test suite. That cause is inferred from the code, not traced.
  While it reports pressure, the others are now spared for 8 s. The limit keeps a faulty client from stopping admissions.
- **The share can apply to every claim.** The operator's `restore` of a large VM then got its minimum but not its buffers, and failed. It now raises that VM's share to its size.

A half-life of 10 s let a steady VM beyond its share be cut again too soon, at 6% stall.

## What was not built

A VM within its share could still give up cold pages. But the service cannot tell them from its working set: a quiet VM and an idle one both report no fault.
Probing costs what the rule should prevent, since the client of 0.3.0 stages a quarter of its memory for any compression. So cold pages within a share leave by the idle threshold alone,
and with a threshold of 0 they stay. A reclaim that takes only pages of a given age would close that gap.

## What remains

Segments cannot be spilled. A VM whose segments have filled what the others left keeps that memory, and a VM that boots or wakes later then shares the rest with the quiet ones.
A limit of one share on segments would prevent that, but would make a large cold VM among small ones spill raw pages. Records on disk are the fix, and the planner needs no change for them.
The test with real processes met this limit when the fast tier lowered the ratio: 117 MiB of segments in a budget of 256 left the later VM short in 3 of 7 runs. Its neighbor is now smaller.

[Records on disk](disk-tier.md) have since removed that limit, and the neighbor has its size again. The planner did need a change.
