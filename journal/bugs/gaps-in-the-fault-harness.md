# What the fault harness could not see

## How it showed

Independent model testers killed healthy VMs and exceeded the budget at `c2a0c93`, whose fault scenarios had reported neither.

## Cause

A round excused any stop of a VM whose spill file it had damaged. Its VMs pinned nothing and never changed their size, the budget was constant,
and nothing had to make progress once the failures had ended. The default VM was too small for readahead.

## Fix

[Testing](../../docs/testing.md) describes the extended rounds and the scenarios `minimum-allowance` and `full-host`. Each of these bugs was reported in one run:

| Bug | Report |
|---|---|
| Release 0.2.0 in `minimum-allowance --isolated` | `SIGBUS` after 296 MiB of writes beside an unanswered request |
| Planted: no pin reserve | P2 is violated during direct I/O |
| Planted: that, and a floor without future spill metadata | P2 is violated beside an unanswered request |
| Planted: readahead maps a page that was discarded meanwhile | A read returned its content from before a discard |

The first versions of `minimum-allowance` got requests of only 1 MiB, beside which 0.2.0 survived. The VM now writes in descending order,
which starts no readahead, and waits a second, so that its request takes all of its free allowance.

## Runs of the full host

The first content had 40% incompressible pages in VMs of 32 MiB. Their segments filled the budget before all VMs were admitted, so the scenario uses the default mix
in VMs of 64 MiB, and one VM in eight writes random pages.

With 30 VMs, a budget of 976 MiB and three saturated cores, the first two runs failed after 14 cycles of actions, because the service refused to lower a raised budget.
The first guess was that the refusal would pass, so the scenario now repeats the reload. The second run was still refused after 120 s.
The two alternating bases had grown to eight copies. Since the service reuses a retired copy, the same seed has passed once: 50 cycles in 15 minutes, and the cgroup never reached its limit.
That version also passed with 300 VMs, with a cgroup peak of 93% of the budget.

An independent model reviewer then found the scenario too weak: it compared only the budget after a reload, and 300 VMs spilled 12 MB.
It now takes each reload's result, and repeats one only while a retired base exists. That showed that the short version's base, at 26 MiB of a budget of 304,
had been refused at its replacement in 8 of 8 runs, [as the service intends](full-host-refused-a-base.md). The short version's base now has an eighth of that size.
`--spilling` restores the 40% of incompressible pages, with which 9 VMs spill about 180 MB. Segments then fill the budget, so a new base may be refused, and the budget stays constant.

On `77c9560`, the present scenario passed its 15 minutes in all three forms, and no cgroup reached its limit, which follows the budget:

| VMs | Budget, MiB | Cycles | Peak of the cgroup, MiB | Most spilled, MiB |
|--:|---|--:|--:|--:|
| 300 | 9,616, at times an eighth more | 46 | 8,976 | 58 |
| 30 | 976, at times 1,098 | 49 | 1,013 | 175 |
| 30, `--spilling` | 976 | 55 | 937 | 842 |

On that commit and a saturated machine, `tools/check-planted-bugs` caught 23 of 25 plants. The other two, `spill-write-outlives-touch` and `base-not-verified`, depend on timing, and a second run with less load caught both.

## Loosened tests

The prefetching tests can no longer skip themselves, a rewrite beside a damaged disk may take 30 s of CPU time, and one touch gets three attempts to return a huge page.
Only the emulated host is exempt. `chunk_that_is_prepared_for_a_collapse_maps_no_shared_zero_page` checks directly what a collapse on Linux 7.3 does not need.
With prefetching disabled, both prefetching tests that wait for it fail, and so does that unit test without the unsharing.

In `concurrent_faults.rs`, [every eviction races the increments again](signals-prolonged-a-tests-sleep.md). Two changes remain:

- `idle.rs` repeats with a longer threshold only if the guest fell behind its own pace, which voids the test's premise. It fails if that happens at every threshold.
  Without the repetitions, 3 of 12 parallel copies on three cores failed the test of periodic scans, with 432% to 504% against a limit of 400%.
- The timeouts per step only turn a hang into a failure. One timeout for a whole test would depend on the machine's load.
  With one of 120 s, four such tests passed in 12 parallel copies on three cores, in 67 s. In 24 copies, two of them timed out every time.

`tools/check-release` needs idle cores. Beside the 30 VMs and further load, recompression exceeded its 60 s in both upgrade tests of 0.2.0, in two of two runs. They passed in two runs with less load.
