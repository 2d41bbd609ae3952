# A domain's counters fell without a restart

Found by an independent model tester of the operator's tools.

## Symptom

A domain was removed and added back. When the old domain's last VM exited, `coldpool_domain_refaults_total` fell from 16,527 to 8,350, which Prometheus takes for a reset and a burst.

## Cause

Domains of one name share a series, and the status omits a removed domain once it is empty.

## Fix

The metrics keep the counts of such a domain for as long as another has its name.

## Test

`operator/metrics.rs`: `domain_counters_do_not_fall_when_the_last_vm_of_a_removed_predecessor_exits`.
