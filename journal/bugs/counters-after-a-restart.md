# Counters dipped and jumped after a restart

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

A counter read 12,414, then 0, then 12,414 again. Prometheus takes the dip for a reset, and so counted every earlier fault, and every poisoned page, a second time.

## Cause

A VM reports the counts of its whole life, and a restarted service has none until the first report.

## Fix

The counters of a VM are omitted until it has reported. Those of a domain and of the host leave out what each VM had in its first report, so a restart
is an ordinary reset. Omitting them too was rejected: one paused VM would have silenced the alerts of the whole host.

## Cost

The sums lack what happened while the service was down, and no longer equal those of the VMs' own counters. `status` still shows whole lives.

## Test

`operator/metrics.rs`: `first_report_after_a_restart_is_no_burst_of_faults` and
`host_and_domain_counters_start_at_zero_after_a_restart_and_then_count_only_new_faults`.
