# The child of a fork by an inline system call lacks pooled memory

## Symptom

A model that reviewed [the calls that the library does not see](unseen-unmapping.md) found it. The child gets `SIGSEGV` at its first access to pooled memory. Open.

## Cause

A child has no fault handler and would read zeros, so every region has `MADV_DONTFORK`. The library restores the regions and clears that flag before a fork, but only if the call goes through the C library.

## Attempt

Only `UFFD_FEATURE_EVENT_FORK` reports such a call. A standalone prototype on Linux 7.3 left 256 MiB inheritable, and had a thread copy the absent pages into the child after that event.

| Case | Result |
|---|---|
| Root | The child has every page, after 211 ms |
| The parent is killed halfway | The child's userfaultfd closes, and it reads zeros from 32,768 of 65,536 pages |
| Another user | `UFFDIO_API` fails with `EPERM`. `userfaultfd_api` demands `CAP_SYS_PTRACE` for the feature (read in 6.12.124), so access to `/dev/userfaultfd` is not enough |

That trades a signal for silent zeros, and only for privileged programs. The event also cannot make the call fail, so the copy would exceed the budget.

## Tests

`known_issue_a_child_of_an_unseen_fork_lacks_pooled_memory` in `tests/run/remapping.rs`. `a_child_of_an_unseen_fork_gets_a_signal_instead_of_zeros` holds the present behavior.
