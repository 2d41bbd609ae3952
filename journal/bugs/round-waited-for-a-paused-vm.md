# A round waits for a budget that a paused VM's estimate fills

## Symptom

Full-size runs of `round --base`, with and without `--isolated`, failed with "a budget of 2652897280 bytes never took effect". The status had 10 of 12 VMs,
2,983,878,912 committed bytes and 1,234,911,232 of them for unknown clients.

## Cause

The scenario was wrong. The first guess was a VM that failed to reconnect after it resumed, but the budget was a raised one, and only a lowered one resumes the VMs first.
The missing VMs were paused, and their ledger records were lost. Such a VM is charged all of its private writable mappings until it resumes, here 590 to 780 MiB, which
[can fill the budget](../../docs/guarantees.md). The round waited for the charge to fit, and so never reached the action that resumes them.

The log also repeated "exceed the reserved 0 bytes". That is intended: a segment whose base was replaced grows when it is rewritten, only free memory pays for
that, and the round is retried with a backoff.

## Fix

If the charge exceeds the raised budget for 10 s, it must fit without the estimates. Then the round resumes the paused VMs, requires that all of it fits, and pauses them again.
So the former condition must still hold before the next action, by the same deadline, and the seeded actions stay the same. The monitor checks the real memory against the raised budget throughout.

## Test

`raised_budget_takes_effect_beside_a_paused_vm_whose_estimate_exceeds_it`
