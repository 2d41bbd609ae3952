# Refills slowed the pin reserve

## How it showed

An independent model tester of outages paused the service of a VM with 128 MiB of resident huge pages, and ran 256 direct transfers of 128 scattered pages each.
The VM kept its allowance and made progress, but transfers waited up to 215 s, and a rewrite of its 320 MiB was unfinished after 240 s.

## Cause

One pin keeps a whole huge page, so the waiting transfers pin all of the allowance, and [the reserve](pin-reserve.md) serves them in turn. The guess was that the order of the turns
[starved some](transfers-starved-at-the-pin-reserve.md). A trace of each turn and each search showed a fair order, but only 9 turns per second:

| In 42 s | Count | Time |
|---|---|---|
| Turns; those that were read used 32 to 42 of the 1,408 available pages | 375 | 6 to 21 ms each |
| Searches that found 1 to 7 pages | 11,589 | 11.8 s |
| Searches that found more | 2,198 | 4.2 s |
| Searches that found none, and so began the next turn | 375 | 11.5 s |

After each turn the spill thread refilled the reserve. A scattered transfer leaves about one page in each chunk, so that took one visit of every pinned page, and a write for each chunk.

## Fix

While at least 32 faults wait, the next turn follows at once, as long as half of the reserve is free and no page of it is lent. One refill then serves many turns, in larger batches.
An owner that needs more than is free waits for the spilling of its predecessors' pages.

Debug builds on 4 saturated cores:

| | Before | After |
|---|---|---|
| The load ends | Unfinished when stopped, after 40 and 70 s | After 37, 38 and 54 s |
| Longest transfer | The whole run | 18 to 23 s |
| Longest access | 2.3 and 6.8 s | 0.7 to 1.2 s |
| Peak in a budget of 336 MiB | 315 MiB | 318 MiB |

## Cost

Between two refills, a new transfer can pin pages that a vCPU has just got from the reserve, up to half of it. A request that needs more than the other half then needs the overdraft.
The wait is still long, because the transfers run one at a time. A later run of that load took 60 s, with a wait of 36 s.

Threads that [reuse their buffers](transfers-starved-at-the-pin-reserve.md) wait no less. With 128 of them at the minimum allowance, the last got its first turn after 36 to 39 s, against 37 and 42 s before.
The others meanwhile finished 26 to 34 transfers each on average, against 15 and 25. The tester's script allows 10, and so fails with and without the fix.

## Test

`reserve_passes_along_a_long_queue_without_a_refill_while_half_of_it_is_free_and_none_is_lent`.
