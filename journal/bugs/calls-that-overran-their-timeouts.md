# Calls that overran their timeouts, or made faults wait

Seen by independent model testers of release 0.2.0, or found by reading. None had a script.

| Symptom | Cause | Fix |
|---|---|---|
| A restore with a trickle of grants could take 3 s for each 512 KiB, or 100 minutes per GiB | Each group of pages restarted the timeout | The groups share one timeout, and each page gives 1 ms of it back. A restore fails if grants average less than 4 MiB/s |
| `evict_range` with a timeout of 3 s took 10 s on saturated cores | Only the control thread ended the call, after whatever else it had begun. That run was not traced | A second after its deadline, the caller returns by itself |
| Removing a region of 959 GiB stalled other faults for 1 s | Three scans of its whole page table under the lock | Chunks without a page are skipped |

One fixed timeout for a restore was rejected: in a sharing domain, a healthy one waits many times for the budget that its own segments free.

The first version of the second fix could return a count that omitted a step in progress. That trades a late answer for a wrong one. Now a step checks
the deadline and counts its pages under a lock of the call, so the caller waits for a step of its own job, of at most one batch, and for nothing else.

Removing a region still takes time under the lock for each stored page. Unregistering, unlike discarding and unmapping, still scans untouched chunks.

## Slow accesses and passes

The accesses of 5 s and the passes above 120 s in [the independent check](../independent-check.md) were not reproduced, since that driver is not in the repository.
Both had a disk over FUSE and saturated cores. Two causes of such waits have been traced since: [clean pages that thrash](clean-pages-dropped-beside-a-full-spill-file.md) and
[turns at the pin reserve](reused-buffers-exhausted-the-pin-reserve.md). Whether either was at work there is unknown.

## Tests

`restore_fails_if_its_grants_only_trickle`, `eviction_returns_after_its_timeout_although_the_control_thread_is_held` and
`removal_of_a_region_reads_no_page_table_of_an_untouched_chunk`.
