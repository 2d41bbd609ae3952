# A restore got no memory for a VM with both segments and spilled pages

Found by an independent model tester of the service's fixes. Release 0.2.0 failed too.

## Symptom

A VM of 160 MiB with 78 MiB evicted and 14 MiB spilled was not restored in a budget of 260, although its neighbors kept about 50 MiB each.

## Cause

Pages and segments together made the restore's minimum the VM's whole demand, which includes the metadata of its spill slots. The service confirmed a minimum only up to
the demand that follows from the admitted size, without slots. It was 98 KiB too large, so the VM got only a fair share.

## Fix

That bound is 1/64 higher, and slots add at most 0.7%. The tester's VM is now restored, idle or in use.

## Cost

A client can claim a minimum that is larger by 1/64.

## Test

`budget_model/restored_clients.rs`: `restore_of_a_client_with_spill_slots_makes_another_one_spill_for_its_whole_demand`, which fails without the fix.
