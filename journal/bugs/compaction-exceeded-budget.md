# Compaction took a full host beyond its budget

Found by an independent model tester of the service, at c2a0c93.

## Symptom

Thirty isolated VMs under a light load filled a budget of 400 MiB. Compaction first stopped. After a few refused VMs had connected, it granted without bound, and real memory reached 513 MiB.
Removing or replacing a base did the same to the budget and to quotas.

## Cause

Publication went on until segments and minimums filled the budget. A client returns nothing below its minimum, so the allowance that a round lent for its outputs stayed lent.
A deficit up to the size of the reserve stopped all rounds, and a larger one was ignored. Nothing paid for outputs that were larger than their sources.

## Fix

- A credit is refused once a limit has less than 1/16 of the segments' size left beside the minimums.
- A loan needs an owner, or other clients, that can return it.
- What a round leaves in use is a debt of its domain, and occupies the reserve whatever the size of the deficit.
- Only a positive balance and the owner's unused allowance pay for growth.

The first attempt let each of several concurrent rounds take all of the margin: a quota of 100 MiB ended with 120 MiB of allowances. A round now reserves its growth.
The margin at first also refused VMs whose disk is at its floor, although a segment does not raise their minimum.
Debts are kept by domain and not by client, because a sharing domain repays by closing segments. The first case now peaks at 375 MiB of real memory.

## Cost

A host that is full of segments holds about 6% fewer, and spills those pages instead. A retired base stays in RAM while its pages do not fit without it.

## Test

`kernel/full_host.rs`: `publication_stops_before_segments_and_minimums_fill_the_budget` and `retired_base_expands_no_domain_beyond_its_quota`. Both fail at c2a0c93.
The budget model has the plants `loan-is-kept` and `growth-is-not-paid` in `tools/check-planted-bugs`, and the simulation has `full-pool-keeps-loans`.
The simulation at first missed the bug, because each of its VMs tracked 48 pages, whose segments could never fill a budget. `simulation/full_pool.rs` tracks every page.
