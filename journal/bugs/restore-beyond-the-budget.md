# A fork or another userfaultfd restores RAM beyond the budget

## Symptom

A model that reviewed the code found it. Under `run`, a VM with 128 MiB on a budget of 96 MiB exceeds that budget when it
forks without `MADV_DONTFORK`, or registers its RAM with its own userfaultfd.

## Cause

The client serves neither the child's faults nor those of the other userfaultfd, so it restores every page first. If the
service grants no memory, `exempt_bytes` lets the restore exceed the allowance.

## Fix for `fork`

A fork handler cannot make `fork` fail, but an interposer can. `fork`, `_Fork` and `clone` now restore the inherited regions first, and fail with `ENOMEM` where `mlock` would.

The cost is that failure: on a host without room, a program with over 16 MiB of absent pages in an inherited region no longer forks. While the service is down, the call [waits](calls-failed-during-an-outage.md).
QEMU advises `MADV_DONTFORK`, and is not affected. `daemon` and `forkpty` fork inside the C library, and still overdraw. A program does not survive a failure of the first.

## The attempt for `UFFDIO_REGISTER`

A mapping has one userfaultfd, so the pages must return or the call must fail. The failure was built and run with QEMU 7.2: a guest of 640 MiB with 480 MiB of random data migrated to a host with a budget of 400 MiB,
and switched to postcopy.

| `UFFDIO_REGISTER` | Result |
|---|---|
| Fails with `ENOMEM` | The destination exits. The source stays in `postcopy-paused` and refuses `cont`, so the guest runs on neither host |
| Overdraws | The migration completes |

Waiting for memory instead would stop this guest for good, since the source has paused it and it exceeds the whole budget. So the overdraft stays, and the restored pages count as unpooled memory.

## Tests

In `tests/run/forking.rs`: `a_fork_whose_restore_does_not_fit_the_budget_fails`, whose case was expected to fail before, and `known_issue_another_userfaultfd_restores_beyond_the_budget`.
