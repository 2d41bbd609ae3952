# Tests that changed with records on disk and the new prefetching

A review of every test that was changed or removed between `62eadae` and `56f60c1`, by a reader who wrote none of that code.
[The independent check](independent-check.md#tests-that-became-weaker) has the earlier ones. Of the tests of `62eadae`, 24 names were gone, 20 of them with the old heuristics.

## Weaker

| Test | What it no longer catches |
|---|---|
| The model's `guest_reads_its_last_write_beside_discards_and_every_background_step` | Its second background thread draws from 12 steps instead of 9, in as many schedules, so each earlier step runs a quarter less often. See [the missed plant](#planted-bugs) |
| `repeat_until_prefetched`, in the end-to-end tests of prefetching | A first wake-up that prefetches nothing. It now runs two wake-ups that teach the working set. The filling of blocks, which serves a first wake-up, is tested only in simulated time |
| `refaults_that_outlast_a_wake_up_prefetch_nothing_until_they_pause`, removed | Prefetching that goes on through lasting fast refaults. That time limit is gone; the remaining tests bound the unused pages of scattered faults and of another request |
| `active_windows_stay_within_the_worker_limit`, removed | More active steps than workers. Each worker claims one step, and no test checks the limit of 16 in `count_steps` |
| `window_is_no_larger_than_the_sequence_so_far`, removed | The exact windows. The replacement permits 55% more pages than the guest uses, over whole requests |
| `only_concurrent_long_sequences_are_parallel_readers`, removed | Readers that still count as parallel after they have ended. Long and short concurrent readers are tested by their effect on a pass |
| `window_that_reaches_a_fresh_huge_chunk_stops_there_without_a_bypass`, removed | Readahead that maps base pages in a fresh huge chunk. That check moved to the worker's `begin_step`, which the simulated VM does not run |
| `client_that_cannot_start_a_spill_thread_spills_and_restores` | It reads one page in 17, where its predecessor read all. The refusal that the predecessor expected is gone, since the supervisor now spills |
| `isolated_vms_share_only_the_base_and_read_it_with_the_service_dead` | A VM that holds a base without referring to it. Every VM now does, so a paused one keeps a retired base charged |
| `reload_fails_if_shared_segments_exceed_the_new_budget_or_quota` | The refusal for an isolated VM that is connected, whose segments can now be spilled. The limits for shared ones are the same |
| `check_full_budget` | A budget that binds only by moving records to the disk now satisfies its precondition, so fewer segments may be left in RAM for the unchanged bound on garbage |
| The budget model and the fairness tests | Every VM in them reports `can_spill_records`, so they no longer plan for a client that cannot, such as one of release 0.3.0. The upgrade tests have such clients, and check the budget but not the shares |
| `qemu_with_shared_or_locked_ram_is_refused_where_private_ram_is_admitted` | It uses a shared file, since a memfd is now pooled. `vhost_user.rs` tests the admission of a memfd, but not with `prealloc=on` |

## Restored

| Test | What it had lost |
|---|---|
| The budget model's `Touch` step | It left spilled pages on the disk, so it did nothing to a VM that had spilled all. It now brings them back |
| `known_issue_start_with_a_budget_below_the_segments_exceeds_it` | It needs two holders of each segment now, and read the pages of only one |
| The known issue of a VM that boots beside segments | It was recorded as fixed, but remains for segments that several VMs hold. In the simulation, quiet VMs then lose pages even before another VM boots. It has a test and a row again |
| `strided_and_short_sequences_start_no_readahead`, `queued_replay_expires_with_its_wake_up` | They had no successor among the new heuristics |
| `preserved_holes_are_mapped_only_by_their_own_faults` | It runs without a bypass, as at `62eadae`. A second test now checks reads where a bypass is possible |

## As strict as before

- `shared_file_backed_or_locked_guest_ram_is_charged_with_its_reason` uses a shared file. `shared_memory.rs` checks the charge and the reason of an exported memfd.
- The tests of a raw `mremap` set one shard, which is the default. With several shards the call fails, and one test checks that the pages survive.
- The tests of the old reclaim changed only with the names that they call. `parts_behind_a_pass_are_evicted_although_it_has_ended` has a tighter bound.
- `waking_vm_has_its_dense_records_only_copied_until_it_is_quiet` counts the pages that the core encodes, in place of the rewrites that may encode. It writes for 24 steps instead of 20.
- The other tests of the old heuristics have successors in `heuristics/tests.rs`, or left with `suspend_stream` and the windows of a wake-up.
- The tests of the full pool, the back-out, the estimate, the end of publication, periodic scans, the exit helper and fairness between real processes became stricter.

## Promises

`docs/guarantees.md` promises no less than at `62eadae`. Two other statements are weaker:

- A VM within its share lost no page to a neighbor. Now it loses no resident page, and its evicted pages may return from the disk.
- A running VM with a memfd backend exceeds the budget if it gets a peer that cannot be refused. That is a new known issue.

## Planted bugs

Every plant of `tools/check-planted-bugs` still matched the source, but `reservation-ends-before-install` no longer compiled. `--match-only` cannot see that.

| Plants | Result |
|---|---|
| 24 of the model's 25 | Caught. `install-without-recheck` failed a load before it mapped wrong bytes, and now expects either |
| `lazily-freed-page-staged` | **Missed.** The same build then failed in one of three repetitions, so the seed does not fix the schedule. Whether the rarer steps are the cause is not known; a scenario for lazily freed pages alone is the next step |
| A skipped page checksum, and two in `direct_discards.rs`, all new | Caught by end-to-end tests. The model has no direct discard |
| The first three of the budget model | Caught, before the `Touch` step was restored |
| The other seven of the service's tests, and the 15 of the fault harness | They compile, but were not run |
