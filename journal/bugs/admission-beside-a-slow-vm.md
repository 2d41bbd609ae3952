# A VM that fitted was refused beside a slow one

Found by the test suite on a machine with a load average of 700: `pooled_vms_spill_for_resident_unpooled_memory_and_admission_continues` failed once.

## Symptom

A VM of 32 MiB was refused for lack of budget, although its only pooled neighbour could spill enough for it.

## Cause

The failure did not recur in 24 parallel copies on three cores, so which of two paths it took is unknown. Both give that message, and both were reproduced deterministically.

- A neighbour counted as unreclaimable once a reclaim had stalled for 2.5 s, or a call on its disk for 2 s. The refusal then came at once.
- An admission ended after 10 s even if the neighbour was still spilling. In that test it had 64 MiB of deficit to pay first.

## Fix

A request that fails only because of such a stall is judged again for up to 10 s. The timeout of an admission restarts, up to five times, if the missing memory has fallen meanwhile.
The client's own timeout restarts with each `AdmissionPending`. Clients of earlier releases give up after 15 s, so they get neither.

## Cost

Beside a paused VM or a failed disk, a refusal of a VM that would otherwise fit takes 10 s. A start can wait 70 s for slow neighbours.

## Tests

`kernel/slow_neighbors.rs`: `admission_waits_for_a_vm_whose_reclaim_has_stalled`. `budget_model/progress.rs`: `admission_waits_for_up_to_a_minute_while_reclaims_make_progress`.
