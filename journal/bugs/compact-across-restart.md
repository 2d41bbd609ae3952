# `compact` succeeded after a restart had dropped its request

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

The command exited with 0 with the pool not compacted.

## Cause

It waited until no requested bytes were left, which is also true of a new service.

## Fix

The status has a random `instance_id`, and the command fails when that changes.

## Cost

One more field in the JSON.

## Test

`operator/recovery.rs`: `compact_fails_if_a_restart_drops_its_request`. It fails at c2a0c93.
