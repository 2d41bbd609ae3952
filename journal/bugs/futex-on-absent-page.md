# The kernel could not write to a futex on an absent page

## Symptom

An independent model tester of `coldpool run` found that `FUTEX_LOCK_PI` and `FUTEX_WAKE_OP` gave `EFAULT` on an evicted or
untouched page, and that a robust mutex on an evicted page stayed locked after its owner's exit.

## Cause

In the kernel's futex code, `fault_in_user_writeable` calls `fixup_user_fault` without allowing a retry. `handle_userfault`
returns `VM_FAULT_SIGBUS` for a fault without `FAULT_FLAG_ALLOW_RETRY`, and for any fault of a task with `PF_EXITING`, which
covers the robust list. It queues no event in either case, so no handler can help.

## Fix

Under `run`, a futex call through `syscall` that fails this way is repeated after the page is mapped. The C library makes the
calls for a mutex internally, so `pthread_mutex_init` takes the page of a robust or priority-inheritance mutex out of the
pool.

The library also records the page of such a mutex in memory that is not advised, and moves the record with an `mremap` of advised
memory. At first it did neither, and the mutex could stay locked. It does not see all unmappings of other memory, so at the advice
it ignores a recorded page that holds only zeros.

That leaves mutexes that the program copies, or moves before the advice, and programs on the C or Rust API. A guest's own futexes never
reach the host's kernel.

## Cost

The page of such a mutex stays unpooled until it is unmapped. At first it also kept a whole later mapping out, as another model tester found.

## Tests

`futex_calls_write_to_evicted_and_untouched_pages` and `a_robust_mutex_is_released_when_its_owner_exits_after_an_eviction` in
`tests/run/kernel_accesses.rs` fail on c2a0c93. So does `a_robust_mutex_is_released_if_it_precedes_the_advice_or_has_moved`.
`known_issue_a_futex_call_cannot_write_to_an_evicted_page` shows what remains.

## Why the APIs have no fix

Read in Linux 6.12.124 and 7.3.11. `fault_in_user_writeable` passes `NULL` for `unlocked`, and only that argument makes `fixup_user_fault` allow a retry. The futex call's first access runs with
page faults disabled. So the call fails on every missing page of a registered range, without an event, and only code that sees the call can repeat it.
