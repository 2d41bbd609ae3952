# Zero pages displaced the pages of a restored VM

An independent model tester lowered the budget while a restored VM read RAM that it had never written. The VM spilled 0.4 to 15 MiB in 9 of 10 runs, although its neighbor could make room.

## Cause

Such a read maps the shared zero page, which is charged, and the newest 32 mappings always stay. The protected minimum left them out. A reclaim down to that minimum
spilled pages for them, and [each spilled page lowered the minimum](reclaim-spilled-protected-pages.md).

## Fix

While a restored VM maps zero pages, its minimum includes 64 of them, which costs 256 KiB. The tester's load then spilled nothing in 6 of 6 runs.

## Test

`reclaim_takes_no_restored_page_for_a_zero_page`.
