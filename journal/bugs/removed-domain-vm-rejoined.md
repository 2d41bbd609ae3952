# A VM of a removed domain joined a later one of the same name

Found by independent model testers of isolation and of the service, at c2a0c93.

## Symptom

After a restart, the VM evicted again and took the new domain's quota.

## Cause

The record of an isolated VM had only the name of its domain.

## Fix

An extension of the record has the domain's identity. It follows the first checksum, where earlier releases ignore it, and its own checksum covers the whole record.

## Cost

A larger record. A VM whose record is lost, or was last written by an earlier release, is still matched by name; it shares nothing with that domain's VMs.

## Test

`operator/recovery.rs`: `isolated_vm_of_a_removed_domain_joins_no_later_one_through_a_restart`. It fails at c2a0c93.
