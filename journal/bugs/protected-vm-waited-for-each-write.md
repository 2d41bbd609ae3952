# A VM below its resident minimum waited for each write

An independent model tester of the fixes found that `--min-resident` cost a VM that spills 29 to 47% of its random accesses.

## Cause

[A fix for `restore`](restore-left-staged-pages.md) stopped spilling ahead of need in any VM at or below its resident minimum. It was meant for one that has just been restored.

## Fix

Only a VM without spilled pages is exempt, at no known cost.

## Test

`protected_vm_that_has_spilled_pages_spills_ahead_of_need`.
