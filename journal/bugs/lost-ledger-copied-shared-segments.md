# Without its runtime directory, the service copied shared segments for each holder

Found by an independent model tester of the service, at c2a0c93.

## Symptom

Each shared segment was charged once per holder, and compaction gave each VM its own copy, until real memory exceeded the budget.

## Cause

Nothing proves that such clients belonged together, so each gets a private scope, and the store treated the scopes' files as distinct.

## Fix

Files with the same domain, identity and inode number are charged once, and are not rewritten while several scopes hold them.
Joining the clients by the identity that they claim was rejected: compaction would then give pages to whoever claims it.

## Cost

The garbage in those segments stays until one holder is left.

## Test

`operator/recovery.rs`: `shared_segments_are_charged_once_and_not_copied_without_a_runtime_directory`. It fails at c2a0c93.
