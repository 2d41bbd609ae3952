# A restore succeeded with pages staged

An independent model tester of the pager restored a VM that barely fitted its budget. In 3 of 11 runs, `restore` exited with 0 while 276 or 512 pages were unmapped.

By reading, the spill thread had staged a chunk behind the restore, whose last check counted only stored pages. A page in a spill batch could also have reached the disk
just after that check. The check now moves staged pages back first. It does not fail for a page that is staged again later, since that page is in RAM.
It costs one more pass over the page table.

Test: `last_check_of_a_restore_takes_pages_out_of_a_spill_batch`, which covers the check but not the race.
