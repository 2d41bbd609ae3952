# Commands to a VM failed just after a restart of the service

A lead of an independent model tester of the operator's tools. Release 0.2.0 has it too.

## Symptom

Directly after a restart, `evict` and `restore` failed with "no connected VM", although `status` listed that VM.

## Cause

The service answers the operator as soon as it has read the ledger, but a client tries to reconnect only every 200 ms.

## Fix

`evict`, `restore`, `resume` and `set` wait for a VM that has yet to reconnect, for up to 5 s or their `--timeout`. Without a ledger, they also wait for a name that is not listed while unknown clients are charged.

## Cost

A command to a VM that has been paused since before the restart fails after 5 s instead of at once.

## Test

`operator/command_results.rs`: `vm_commands_wait_for_a_vm_that_reconnects_after_a_restart`.
