# A failed account lookup at the start locked a user out

Found by a model review of [the fix for deleted accounts](host-change-blocked-restart.md), and then reproduced.

## Symptom

The service restarted during an outage of the account database. The user's running VMs could not reconnect, and new ones could not join, until a reload.

## Cause

The start left the account out, and never looked it up again.

## Fix

A thread repeats the lookups every 2 s until all succeed, and adds each account that it finds. It uses the settings in force, not the file, and removes no account.

A whole reload was rejected, because it would apply unfinished edits, and fails while a base is missing. Keeping the socket's earlier ACL was rejected,
because the uid of a deleted account can be reused.

## Cost

An account that is really deleted costs one round of lookups every 2 s.

## Test

`operator/start_conditions.rs`: `user_whose_lookup_fails_at_the_start_joins_once_it_succeeds`.
