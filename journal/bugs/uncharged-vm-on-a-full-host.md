# A VM with --allow-unpooled was uncharged on a full host

Found by a model that compared the documents with the promises.

## Symptom

In the mode `on`, the service refused a connection that would itself exceed the budget. A VM with `--allow-unpooled` then ran, and was neither listed nor charged
until a later attempt succeeded. So did a VM that had started beside a hung service.

## Cause

`Hello` did not say that the VM was running already, so the service refused 24 KiB and lost sight of the whole guest.

## Fix

A client that has unpooled memory sets a flag in `Hello`, and the service then accepts the connection. A refused client tries again within 200 ms of getting such memory.
Passing on the option itself would have missed the VM that started beside a hung service.

## Cost

The VM is uncharged for those 200 ms. Older services ignore the flag, and older clients do not set it.

## Test

`run/admission.rs`: `a_vm_with_allow_unpooled_is_charged_although_its_connection_does_not_fit`.
