# `status --interval` showed a rate of zero across a restart

Found by an independent model tester of the operator's tools.

## Symptom

The host and a domain showed 0 faults/s beside a VM with 88 faults/s.

## Cause

A restart drops the counts of exited VMs from the sums, and the difference saturated at zero.

## Fix

`status` and `top` show `-` for a host or a domain if the two samples come from different instances of the service.

## Test

`status_table.rs`: `host_has_no_rate_across_a_restart`.
