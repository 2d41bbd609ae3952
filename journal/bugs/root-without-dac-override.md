# Root without `CAP_DAC_OVERRIDE` could not join the packaged domain

Found by an independent model tester of the operator's tools. Release 0.2.0 has it too.

## Symptom

A VMM of root with a reduced set of capabilities got `EACCES`, and ran unpooled. Listing any other user let it in.

## Cause

A domain without `users` or `groups` had a socket of mode 0600, which belongs to the user `coldpool`. Only [the ACL](refused-user-blocked-domain.md) of other domains named root.

## Fix

Every socket of a service that is not root has the ACL. Without ACLs, such a domain keeps mode 0600.

## Cost

`ls` shows the ACL's mask as mode 0660. The group has no access.

## Test

`operator/socket_access.rs`: `root_without_cap_dac_override_joins_a_domain_that_lists_no_user`.
