# A command exited with 0 on the strength of another command

Found by a model that tested each command beside others, across a restart, and with a paused VM.

## Symptom

- `evict` exited with 0 and the whole VM resident, if a `restore` cancelled it and a `resume` followed. Any later `set` or `resume` also hid its failure.
- `evict`, `restore`, `resume` and `set` took a later command for their own, if the service restarted between two of their polls and the VM had got as many commands since.
- `compact` exited with 0 although an isolated VM had been paused since before a restart.
- `restore` advised a larger budget when a later `evict` had undone it.

## Cause

A report has only the number of finished commands and the result of the last. The commands compared those numbers, which start again with each connection.
The ledger lists no segment of an isolated VM, so the service had none to count as skipped.

## Fix

The service counts the failures of each connection and keeps the latest cause, and `status --json` names the connection. A command fails if its connection
has ended, and `evict` also if a failure was counted meanwhile. `compact` fails while a VM of an earlier service has not reconnected.

An identifier for each command would be exact, but running VMs keep a client that has none.

## Cost

`evict` also fails if an `evict` or `restore` of the same VM that it overlaps fails. Against an older service, the commands behave as before.

## Test

`operator/command_results.rs`. Five of its tests fail without the fix.
