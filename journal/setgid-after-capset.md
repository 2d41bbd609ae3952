# setgid aborts after capset

An independent model tester of `coldpool run` found that a single-threaded program aborts in `setgid` after `capset`.
Capabilities belong to a thread, and the client's threads keep theirs. The C library makes the call in every thread, and
aborts if the results differ.

The bug is open. A fix must make each of the client's threads repeat the `capset`, for which the client would need a signal
handler; that was not attempted. `known_issue_setgid_aborts_after_one_thread_has_changed_its_capabilities` in
`tests/run/host_process.rs` shows it.
