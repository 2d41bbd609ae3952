# A base that was configured again was loaded again

Found by a model that ran the full-host load, which alternates two bases.

## Symptom

Eight copies of two bases were charged, and reloads were refused until compaction had moved the VMs.

## Cause

A retired copy never became current again.

## Fix

A reload makes an intact retired copy current, and counts no memory for it.

## Cost

None.

## Test

`operator/base_delivery.rs`: `base_that_is_configured_again_reuses_its_retired_copy`. It fails without the fix.
