# A forked child had threads and descriptors of the library

## Symptom

An independent model tester of `coldpool run` found that a child's `unshare(CLONE_NEWUSER)` failed with `EINVAL`, and that
its `closefrom` aborted it.

## Cause

Every child began to pool its inherited memory at once, for the sake of daemons.

## Fix

A child is dormant until it advises memory, starts a thread, or calls `daemon` or `setsid`. Stopping the client around
`unshare` and `closefrom` was rejected, because `close` and `dup2` do the same harm.

## Cost

The memory of a single-threaded child that does none of this is neither pooled nor charged.

## Tests

`a_child_has_one_thread_and_can_close_all_descriptors` in `tests/run/forking.rs` fails on c2a0c93.
`a_child_pools_its_memory_once_it_starts_a_thread_or_becomes_a_daemon` covers the other side.

## What remains

Another model tester measured the cost: three children that rewrote 200 MiB each were not charged, as they were on c2a0c93.
Only a thread could notice that, and a thread is the bug. For the same reason, `unshare` still fails after `setsid`. The
abort was judged worse than both. See `known_issue_a_child_that_only_rewrites_its_memory_is_not_charged` and
`known_issue_a_child_has_a_second_thread_after_setsid`.

Treating every child as a daemon, which pools after 1 s, was tried. The child was then listed, but
`a_child_has_one_thread_and_can_close_all_descriptors` failed again. A charge without a thread has to come from the service,
which would follow a VM's descendants in `/proc`. That was not attempted.
