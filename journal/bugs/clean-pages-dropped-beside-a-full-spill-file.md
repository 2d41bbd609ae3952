# Clean pages were dropped without end although they all fitted

## How it showed

The project's own test `working_set_that_is_only_read_displaces_cold_pages` timed out in one of four runs of CI. As 16 parallel copies on four cores,
one took 57 s and the others 9 s.

## Cause

A trace of the page counts showed the slow copy with a full spill file, 544 pages still due for it, and about 350 free pages, while 50 pages were
dropped and read back in every round.

The spill file is only as large as the allowance requires. Once it is full, all other pages fit, with the buffer limit to spare. The low watermark is
that same buffer limit, so the buffer of one prefetch worker took the free memory below it. The client dropped clean pages to restore the watermark,
their refaults renewed the pressure and kept the worker alive, and no cold page could make room. The cycle ended only if a whole round happened to drop nothing.

The first guess, that the pressure ended too early for the spill thread to act, was wrong: removing `is_under_pressure` from
`should_spill_for_refaults` changed nothing.

## Fix

Clean pages are not dropped ahead of need while the allowance holds all pages that are not on the disk. A waiting fault or a reclaim still drops them.

## Cost

None was measured. In that state, faults on spilled pages make the client spill others before it drops clean ones.

## Tests

`clean_pages_stay_once_the_allowance_holds_all_pages_that_are_not_spilled`. The original test is unchanged: of 64 copies, 16 at a time on four cores,
the slowest took 10 s.
