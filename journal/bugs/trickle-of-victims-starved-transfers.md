# A trickle of victims kept the pin reserve unused

## How it showed

An independent model tester of the request record paused the service of a VM with 126 MiB of resident huge pages, and started 256 scattered direct transfers.
None finished in 50 s, and accesses waited up to 115 s, although the disk was in RAM.

## Cause

One pin makes a whole huge page unspillable, so the waiting transfers soon held the whole allowance. [The reserve](pin-reserve.md) gets an owner only after a
search that finds no victim. A trace showed each search taking 180 ms for 159 chunks and finding one to four pages. Those went to the next of 256 waiters,
and presumably that fault pushed another page out of the 32 protected ones, for the next search to find.

## Fix

While faults wait, a search that has visited more chunks than it has found pages, and at least four, counts as having found none. The pages stay staged for the next one.
With the tester's load, 97 transfers finish in 20 s, and the longest access takes 2.1 s.

## Cost

A VM without pins can meet the condition by chance, and then uses the reserve for one turn.

## Test

`oldest_fault_gets_the_pin_reserve_if_a_search_finds_only_a_trickle`.
