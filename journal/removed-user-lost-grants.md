# Removing a user confined its VM to disk

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

The VM spilled on an empty host, and `restore` failed.

## Cause

A reload disconnected every peer that the new lists would refuse, and no document said so.

## Fix

The VM keeps its connection, and so its grants and commands, but can neither evict nor register. The first fix still disconnected a VM that shares pages,
because compaction would send it other VMs' later pages. Now the one function that delivers segments refuses it, and compaction treats it as paused.

## What remains

The VM cannot reconnect after a restart, since the socket must [refuse its user](refused-user-blocked-domain.md). It keeps its pages and its allowance.
Keeping the uid in the ACL while it has a VM was considered. The removed user could then keep that access for as long as one process runs,
and fill the socket's backlog, which is what removing a user must end. Isolation ranks above waiting, so this is a known issue.

If the ledger is lost too, the VM is not charged. Any process can take the name by which the service finds a client in `/proc`, so it believes only those of
permitted users; otherwise any local user could fill the budget. A VM that `/proc` hides, or that knows the socket by another path, is missed as well.

## Cost

Segments that such a VM holds are not compacted, as before.

## Test

`operator/removed_user.rs`: `vm_of_a_removed_user_can_be_restored_but_not_evicted`, `sharing_vm_of_a_removed_user_gets_no_segment_until_the_user_is_added_again`,
`known_issue_vm_of_a_removed_user_does_not_reconnect_after_a_restart` and `known_issue_vm_of_a_removed_user_is_not_charged_without_a_ledger`.
