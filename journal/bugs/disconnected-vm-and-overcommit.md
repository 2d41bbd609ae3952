# A disconnected VM hardly counted toward max_overcommit

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

With a VM paused across a restart, or left in a renamed domain, guests exceeded `max_overcommit`.

## Cause

The guest's size was known only from its current connection, so its allowance stood in for it.

## Fix

The account keeps the size, and so does the extension of the ledger record. A client without a record counts with half of its estimate.

## Cost

One more write of the record when the size changes. A record of an earlier release has no size, so a VM that stays paused through the upgrade counts with its allowance until it resumes.

## Test

`kernel/admission_limits.rs`: `paused_vm_counts_toward_max_overcommit_after_a_restart`.
