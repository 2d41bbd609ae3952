# Removing a user confined its VM to disk

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

The VM spilled on an empty host, and `restore` failed.

## Cause

A reload disconnected every peer that the new lists would refuse, and no document said so.

## Fix

The VM keeps its connection, and so its grants and commands, but can neither evict nor register. The first fix still disconnected a VM that shares pages,
because compaction would send it other VMs' later pages. Now the one function that delivers segments refuses it, and compaction treats it as paused.

That left two bugs after a restart. The VM could not reconnect, since the socket must [refuse its user](refused-user-blocked-domain.md). And without a ledger it was not charged:
any process can take the name by which the service finds a client in `/proc`, so it believes only those of permitted users.

The service now lists the pid and start time of each such VM in `former-members` when the user is removed, by a reload or by a start. Those processes stay charged, and may reconnect
but not join. The socket lets their user in only while one of them is disconnected, and the service refuses the user's other processes. Simply keeping the uid in the ACL had been
rejected, because the user could fill the backlog. So a user who connects 256 times within 200 ms loses that access until the next start.

## What remains

If the whole runtime directory is lost, the list goes with the ledger, and nothing tells such a VM from any local user's process. It is then neither charged nor reconnected.
A paused VM that `/proc` hides, or that knows the socket by another path, is missed without a ledger as well.

## Attempts

Two prototypes replaced the lost list by other evidence.

| The service believes | Result |
|---|---|
| Any process with the marker's name | An idle process of an unrelated user, with 1 GiB of untouched address space, was charged 1,028 MiB. The admissible size fell from 229 MiB to 0 |
| One that holds a deleted ledger record of a privileged owner, by `/proc/PID/fd` | A service of root charged the test's VM. One of another user, as packaged, gets `EACCES` for that directory |

The first lets any local user end admission. The second needs the right to trace every VMM, which would open all guest memory to the service. Both were dropped.

## Cost

Segments that such a VM holds are not compacted, as before. A reload that removes a user reads every thread's name in `/proc` once, on the event loop.

## Test

`operator/removed_user.rs`: `vm_of_a_removed_user_can_be_restored_but_not_evicted`, `sharing_vm_of_a_removed_user_gets_no_segment_until_the_user_is_added_again`,
`vm_of_a_removed_user_reconnects_after_a_restart_and_no_new_one_joins`, `vm_of_a_removed_user_is_charged_without_a_ledger_until_it_exits`,
`removed_user_who_floods_the_socket_loses_access_although_a_vm_waits` and `known_issue_vm_of_a_removed_user_is_not_charged_without_the_runtime_directory`.
