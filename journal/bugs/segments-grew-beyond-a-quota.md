# Segments of slow VMs grew beyond their quota

Found by `tools/check-debian-kernel`, in 1 of 23 runs of `retired_base_expands_no_domain_beyond_its_quota`.

## Symptom

After the removal of a base, four isolated VMs stayed at their minimums, which added up to 69.3 MB in a quota of 67.1 MB. One round too many had expanded their segments.

## Cause

The log does not show the order of events. Reading the code gave two that fit a slow host, and the budget model confirms that each raises the limit on growth:

1. A round that times out releases its reservation before the VM has reported the new segments. The next round took the same headroom from the old minimum.
2. A spill file counts as failed after 2 s. Its VM then needs its full size, so segments seemed to cost it nothing. After the recovery they raised its minimum.

## Fix

A VM's floor includes the segments that the service has sent it, which are counted again when a round ends. A failed spill file no longer exempts a VM from the headroom.

## Cost

A VM keeps a retired base while its disk has failed.

## Tests

`budget_model/progress.rs`: `segments_that_a_slow_client_has_yet_to_report_limit_the_growth_of_others` and `failed_spill_file_does_not_raise_the_limit_on_growth`. Both fail without the fix.
