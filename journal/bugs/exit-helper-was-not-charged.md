# The budget did not count the exit helpers

Found by the developers, when they measured [the helper](vhost-sent-zeros.md).

## Symptom

Each VM under `run` added a process that nothing charged. In a release build it has 456 KiB of private memory and 72 KiB of page tables, and in a development build 0.7 MiB together.

## Cause

The helper is neither part of the client's footprint nor of the service.

## Fix

The client announces its helper by a flag in `Hello`, which older services ignore. The service charges 768 KiB for it within `service_bytes` and the domain's quota, and notes it in the ledger's extension.
The charge begins with an admission, or with funded unpooled memory of at least that size, so that a process cannot take memory from other VMs by mere connections.
Every new VM needs room for one helper, so `capacity` stays exact for VMs with and without one.

A larger fixed overhead in the client was rejected: the service derives a guest's size from its demand, so that formula must stay the same for all releases.

## Cost

768 KiB of the budget for each VM under `run`, also if forked VMs share a helper. The largest admissible VM is smaller by that much where memory or disk space limits it. The VM needs the new client.

## Test

`run/exit_helper.rs`: `the_budget_counts_the_helper_of_a_vm_also_while_that_is_paused_after_a_restart`.
