# A restart without a base marked intact segments as corrupt

Found by an independent model tester who checked a record of requests. [The handling of damage in RAM](damage-in-ram-not-handled.md) caused it.

## Symptom

VMs held pages of a base of 600 MiB or more, which the operator removed before a restart. The log reported 8 to 51 corrupt segments. They were never compacted again, so the base stayed in RAM.

## Cause

The service reads a VM's copy of a base only once it has hashed it. Rounds waited for that only if the base was still configured, and a round took any failed read for damage.

## Fix

A missing base fails only that source's round, which is repeated later. A segment whose base is being verified is not selected. The bases of an isolated VM's segments are unknown before their first round, so that one only learns them.
Holding back all rounds during any verification was rejected, because one client could then delay the compaction of all domains.

## Cost

None.

## Test

`kernel/corruption.rs`: `segments_are_not_marked_corrupt_while_their_retired_base_is_being_verified`.
