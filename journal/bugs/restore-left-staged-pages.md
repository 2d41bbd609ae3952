# A restore succeeded with pages staged

## How it showed

An independent model tester of the pager restored a VM that barely fitted its budget. In 3 of 11 runs, `restore` exited with 0 while 276 or 512 pages were unmapped.

## Cause and fix

Three things could take pages from a restore. Only the last fix made the tester's script pass:

| Cause | Fix | Successful restores that still left pages |
|---|---|---|
| The last check counted no staged page, not even one in a spill batch | It moves them back first | 5 of 19 |
| Each region was checked, and released for eviction, before the next was restored | All are held and checked together | 16 of 45 |
| For a second after a write, a VM spills ahead of need, even right after its restore | Not while the service runs and the VM is at its resident minimum | 0 in three runs of 30 s |

## Cost

One more pass over the page table. At its resident minimum, a VM [without spilled pages](protected-vm-waited-for-each-write.md) spills only when a fault waits.
At the tester's fill level, about one restore in five fails for lack of memory. Before the last fix, 7 of 71 did. [That VM does not quite fit](restore-got-only-a-fair-share.md#a-vm-that-barely-fits).

## Tests

`last_check_of_a_restore_takes_pages_out_of_a_spill_batch`, `region_that_is_restored_stays_in_ram_during_the_restore_of_the_next` and
`restored_vm_does_not_spill_ahead_of_need_beside_a_service`.
