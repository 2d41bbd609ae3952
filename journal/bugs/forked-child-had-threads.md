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

## A dormant child is not charged

Another model tester found that three children which rewrote 200 MiB each were not charged, as they had been on c2a0c93. Treating
every child as a daemon, which pools after 1 s, made `a_child_has_one_thread_and_can_close_all_descriptors` fail again. A thread that
only reports was rejected too, because it would escape the child's seccomp filter.

A charge without a thread was built and undone. The child connected in the fork handler, sent one report of unpooled memory, and never
read the socket. That charged the three children. But a third model tester forked 12 sleeping children from a program of 100 MiB. They
were charged 1.2 GiB for a proportional set size of 109 MiB, another VM spilled down to 4.5 MiB, and a new one was refused. Frequent
forks also used up the domain's log limit. Children that share their pages are the common case, so that was judged worse.

A correct charge needs the child's private memory. The packaged service may not read another user's `smaps_rollup`, and the child has no
thread to report it. `known_issue_a_child_that_only_rewrites_its_memory_is_not_charged` shows the bug.

## unshare failed after setsid

The same tester found that `setsid` starts the registration thread at once. If `unshare` or `setns` fails within the second before the
daemon gets its client, the library now ends that thread, repeats the call, and starts the thread again. `a_child_can_enter_a_user_namespace_after_setsid` fails without that.

Later calls fail as in any pooled process, which `known_issue_unshare_fails_once_a_daemon_has_pooled_its_memory` shows.
[Closing the client for the call](closing-the-client-for-a-call.md) was built and undone.
