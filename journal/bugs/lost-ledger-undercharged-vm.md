# After a lost ledger, a running VM stayed undercharged

Found by an independent model tester of the service, at c2a0c93.

## Symptom

If its domain had been removed, or its quota lowered, the VM was charged little or nothing for the rest of its life, and the host admitted beyond its budget.

## Cause

The service looked only for the marker threads of configured domains. It also cut a reconnecting client's claim to the quota and forgot the rest.

## Fix

A removed domain's socket moves to `removed-domains/`. Its name gives the marker, and its ACL says whose processes to believe.
A claim beyond the quota is charged as far as the process and its verified segments occupy RAM, measured every 200 ms. Believing it whole would let one client block all domains.

## Cost

A VM of a removed domain cannot reconnect, so it keeps the estimate of twice its regions. The untouched part of a claim beyond the quota is charged only once it is touched. [More cases](lost-ledger-missed-vms-and-files.md) were fixed later.

## Test

`operator/recovery.rs`: `vm_of_a_removed_domain_is_charged_without_a_ledger_until_it_exits`, `vm_beyond_a_lowered_quota_is_charged_without_a_ledger_as_it_grows`. Each fails at c2a0c93.
