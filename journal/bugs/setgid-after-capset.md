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

## What remains

A caller can keep a capability across `setuid`, which the client's threads lose. The call then fails with `EPERM` instead of aborting.
Making the raw call in the caller alone would leave the old group with the thread that connects, and [closing the client for the call](closing-the-client-for-a-call.md) was built and undone.

Mirroring the capability was built too. The C library makes each thread repeat the call in a handler of signal 33. A wrapper around that handler gave the client's threads the caller's
`PR_SET_KEEPCAPS` and `CAP_SETGID` and dropped all other capabilities, and `capset` was interposed to mirror a later drop.

| After `PR_SET_KEEPCAPS`, `setuid` and `capset` | Without the mirror | With it |
|---|---|---|
| 200 calls of `setgid` between faults, in 150 runs | The first fails | All succeed |
| Threads with `CAP_SETGID` after the program drops it through the C library | 0 | 0 |
| The same after an inline `capset` | 0 | 6 |

The client cannot see an inline call, so a VMM that believes it has dropped the capability would share its address space with six threads that can join any group, such as `disk`.
That is worse than a call that fails with an error, so the mirror was not kept. It also relies on a private signal of the C library, and by reading a thread that is just starting would miss it and abort the program.

Through the APIs, the program knows of the client's threads.

## Tests

`changes_of_ids_are_refused_after_the_program_has_dropped_its_capabilities` and `known_issue_setgid_fails_with_a_capability_that_was_kept_across_setuid`
in `tests/run/host_process.rs`.
