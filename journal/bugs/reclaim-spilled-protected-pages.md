# A reclaim spilled the pages of a restored VM

Found by the developers: `restored_vm_keeps_its_memory_if_another_vm_can_end_the_deficit` failed in 4 of 4 runs when two copies of its whole test binary ran at once.

## Symptom

After a restart with a lower budget, a restored VM had spilled up to 5 MB, although its neighbor could end the deficit. Alone, the test passed in about 100 runs, also on saturated cores.

## Cause

The first guess was that the service had sent `ReclaimRestored`; a temporary log line showed none. The rest comes from reading the code.
A VM's protected minimum omits its buffers. A reclaim down to that minimum therefore had a shortfall for as long as a buffer existed, and spilled pages for it.
A restored VM protects only what is resident, so each spilled page lowered the minimum and renewed the shortfall.

## Fix

A reclaim has no shortfall while all resident pages are protected. It ends with what it has returned, at no known cost.

## Test

`reclaim_takes_no_protected_page_for_a_buffer` in the client's `allowance/tests.rs`, which fails without the fix.

## Later finds

An independent model tester of this fix found two more routes: [zero pages](zero-pages-displaced-restored-pages.md), and [slow neighbors](restored-vm-paid-for-a-slow-neighbor.md).
