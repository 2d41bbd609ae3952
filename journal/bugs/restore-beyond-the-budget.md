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

Waiting for memory instead would stop this guest for good, since the source has paused it and it exceeds the whole budget. So that call still cannot fail.

## Fix for `UFFDIO_REGISTER`

With a guest of 1 GiB arriving on a full host of 1,280 MiB, the destination used 1.5 times its budget. The room has to be found earlier, and QEMU gives a sign: when a destination enables `postcopy-ram`,
and again when the migration begins, it calls `munlockall` and registers one page of its own. It survives a failure of either probe with the guest running on its source.

| Step | What the library does |
|---|---|
| The probe | Raises the VM's minimum to its full size, and asks for it with `AdmitUnpooled`. A refusal fails the probe |
| `UFFDIO_REGISTER` on guest RAM | The same for that range, then releases it, then has it admitted as unpooled memory, so that untouched pages are charged too. A refusal fails the call, except at the switch to postcopy |
| `KVM_RUN`, or 60 s after a probe without KVM | Lowers the minimum again. Nothing else shows that a migration has ended in precopy |

Releasing the RAM at the probe would have been simpler, but without KVM nothing would say when to pool it again, and precopy could not evict. Charging it as unpooled memory while it is still pooled counts it twice.

The first version was refused after 20 s in 6 of 12 runs of its test. The neighbor compressed for the reclaim, and the limit on segments went by its last report, 200 ms old. So its segments, which cannot be
spilled, took up to 13 MiB of the memory that the request was waiting for. While an admission waits, the limit now also counts the segments that the service has delivered since. Segments that exist already still count against the room.

The limit of an equal share does not apply, since the guest above needs 80% of the budget. The request is bounded by the size at which the VM was admitted. A compromised VMM gains what it could get by touching unpooled memory, without touching it.

## Tests

In `tests/run/forking.rs`: `a_fork_whose_restore_does_not_fit_the_budget_fails`, whose case was expected to fail before, `another_userfaultfd_is_refused_memory_that_does_not_fit_the_budget`, and
`known_issue_another_userfaultfd_restores_beyond_the_budget_during_an_outage`. `tests/run/other_userfaultfd.rs` has the room and QEMU's refusals.
