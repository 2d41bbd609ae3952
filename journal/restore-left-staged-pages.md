# A restore succeeded with pages staged

An independent model tester of the pager restored a VM that barely fitted its budget. In 3 of 11 runs, `restore` exited with 0 while 276 or 512 pages were unmapped.

The spill thread had staged a chunk behind the restore, whose last check counted only stored pages. A page in a spill batch could also have reached the disk
just after that check. Moving staged pages back before the check did not help by itself: 5 of 19 restores still left some. The VM had two regions, and
each was checked, and released for eviction, before the restore of the next began.

A restore now holds all its regions until its end, and checks them together. It does not fail for a page that is staged again later, since that page is in RAM.
It costs one more pass over the page table.

Tests: `last_check_of_a_restore_takes_pages_out_of_a_spill_batch` and `region_that_is_restored_stays_in_ram_during_the_restore_of_the_next`.
