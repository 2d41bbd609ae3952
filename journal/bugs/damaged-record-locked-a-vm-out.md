# A memory error in its ledger record kept a VM from reconnecting

Found by an independent model tester who checked recorded loads, with `MADV_HWPOISON` in the emulated host.

## Symptom

The VM kept its pages, but got no grant, command or compression until it exited. Restarts of the service did not help.

## Cause

The service writes a record in place before it answers a handshake, and tmpfs fails each write to a poisoned page with `EIO`.

## Fix

After `EIO`, the service truncates the record, which drops that page, and writes again. A new file would lack the lock of a connected client, which would then look dead.
With the fix, the tester's VM reconnected and evicted after each of two restarts.

## Cost

A service that is killed between the two steps leaves an empty record, which counts as lost.

## Test

`record_with_a_damaged_page_is_written_again_and_keeps_its_lock` in `runtime/ledger.rs`. It injects the error, since real poison takes a page of the machine out of use.
