# Removing a user confined its VM to disk

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

The VM spilled on an empty host, and `restore` failed.

## Cause

A reload disconnected every peer that the new lists would refuse, and no document said so.

## Fix

An isolated VM keeps its connection, but can neither evict nor register. One that shares pages is still disconnected, because compaction would send it
other VMs' later pages. Neither can reconnect, since the socket must [refuse its user](refused-user-blocked-domain.md). The manual says so.

## Cost

None.

## Test

`operator/socket_access.rs`: `isolated_vm_of_a_removed_user_can_be_restored_but_a_sharing_one_is_disconnected`. It fails at c2a0c93.
