# fork and mprotect failed with ENOMEM during an outage

## Symptom

An independent model tester of `run` restarted the service under a program with 256 MiB evicted. `fork` then failed with `ENOMEM` within 1 ms, although 40 of 700 MiB were in use. 0.2.0 forked.
`mprotect`, `mlock` and `mremap` failed in the same way for as long as the service was down.

## Cause

These calls [restore the range first](restore-beyond-the-budget.md), and [waited 40 ms](../waiting-for-the-service.md) for a grant. A client that has not reconnected gets none, and a restarted service gives none for up to 5 s.

## Fix

While the client has no connection, and for 15 s after it has reconnected, such a call is repeated every 100 ms and says so once on standard error. No lock is held in between, so other threads and
signal handlers run. That covers the other advice, `realloc` and the opening of the pagemap too. `free` still leaks its block, and the hotplug of a device still fails.

Restoring beyond the allowance, as 0.2.0 did for `fork`, would let any outage break the budget.

## Cost

The calling thread waits for as long as the service is down, but [not for one that excludes the client](call-waited-in-a-removed-domain.md). For 15 s after a reconnection, a call that the budget really has no room for fails late.

## What remains

The call still fails in QEMU, which makes it under the lock that its vCPUs need, so a wait would freeze the guest. QEMU excludes its RAM from `fork`, and meets this through `MADV_UNMERGEABLE`.

It also fails beside a service that is hung. One attempt took unread reports in the socket for an outage. `fork` then waited and succeeded on idle cores, but failed in a run on saturated ones, probably because no report was sent within the 40 ms.
The attempt also broke the limit of 100 ms for a hung service, and with it `later_calls_wait_less_than_100_ms_for_a_hung_service`. It was undone.

## Tests

In `tests/run/outages.rs`, these fail without the fix: `a_call_that_lacks_memory_waits_while_the_service_is_down`, `fork_succeeds_just_after_a_restart_of_the_service` and
`a_waiting_call_fails_if_the_restarted_service_has_no_room`. `known_issue_a_call_that_lacks_memory_fails_beside_a_hung_service_and_in_qemu` shows what remains.
