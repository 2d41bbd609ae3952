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

The memory of a single-threaded child that does none of this is not pooled.

## Tests

`a_child_has_one_thread_and_can_close_all_descriptors` in `tests/run/forking.rs` fails on c2a0c93.
`a_child_pools_its_memory_once_it_starts_a_thread_or_becomes_a_daemon` covers the other side.

## A dormant child was not charged

Another model tester found that three children which rewrote 200 MiB each were not charged, as they had been on c2a0c93. Treating
every child as a daemon, which pools after 1 s, made `a_child_has_one_thread_and_can_close_all_descriptors` fail again. A thread that
only reports was rejected too, because it would escape the child's seccomp filter.

A child of `fork` that inherits advised memory now connects in the fork handler, as `NAME (child)`, and sends one report of unpooled
memory without waiting. It never reads the socket. The service measures the process as for any unpooled VM. The ledger record stays
in the socket's queue and so stays locked, which keeps the charge through a restart. The report marks all commands as finished.

That costs a connection per such `fork`, even if `exec` follows, and a restarted service waits for the child as for a paused VM.
QEMU's children inherit no advised memory. `a_child_that_only_rewrites_its_memory_is_charged_until_it_exits` fails without it.

A child stays uncharged if it closes the socket, if the service is down at the fork, or if it comes from `_Fork` or `clone`.
`known_issue_a_child_that_closes_all_descriptors_is_not_charged` shows the first.

## unshare failed after setsid

The same tester found that `setsid` starts the registration thread at once. If `unshare` or `setns` fails within the second before the
daemon gets its client, the library now ends that thread, repeats the call, and starts the thread again. Later calls fail as in any
pooled process. `a_child_can_enter_a_user_namespace_after_setsid` fails without that.
