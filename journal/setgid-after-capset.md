# setgid aborts after capset

An independent model tester of `coldpool run` found that a single-threaded program aborts in `setgid` after `capset`.
Capabilities belong to a thread, and the client's threads keep theirs. The C library makes the call in every thread, and
aborts if the results differ.

## Fix

Under `run`, the ten functions that change ids or groups first apply the kernel's rule to the calling thread. If it lacks the capability and the call
needs it, they return `EPERM` without the C library's broadcast. That costs one `capget` per call.

| Rejected | Why |
|---|---|
| Try the raw call in the caller first | `setuid` is not idempotent: a first call can regain the privilege with which the second sets all three ids. |
| Repeat each `capset` in the client's threads | It needs a signal handler in the program, and would wait for a spill thread whose disk hangs. |

## The opposite case

A caller can keep a capability across `setuid`, which the client's threads lose. If the program has one thread, the library now restores its memory and closes the client for the call.
The next client's threads inherit the new ids, so it needs the new user's permissions. Making the raw call in the caller alone would leave the old group with the thread that connects.

## What remains

If the program has other threads, or its memory does not fit, the call fails with `EPERM` instead of aborting. Those threads could be using the client, and `capset` changes only its caller.
Through the APIs, the program knows of the client's threads.

## Tests

`changes_of_ids_are_refused_after_the_program_has_dropped_its_capabilities`, `setgid_works_with_a_capability_that_was_kept_across_setuid` and
`known_issue_setgid_fails_with_a_kept_capability_if_the_program_has_threads` in `tests/run/host_process.rs`.
