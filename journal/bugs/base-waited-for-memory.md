# A base that waited for memory stopped admission, and lost its saving

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

If a paused VM held the unused allowance, an added base stayed `loading`, and no VM was admitted. If it replaced another, VMs were moved off the old one meanwhile: one grew from 92 KiB to 7.1 MiB for good.

## Cause

The base stayed charged although no reclaim could pay for it. Compaction waited only for a base that could be loaded at once.

## Fix

Such a base is skipped and uncharged, and loaded as soon as it fits, as is one that was too large at the start. A retired base is no reason to rewrite a segment while a configured base waits.

## Cost

A retired base stays in RAM while its replacement does not fit beside it. Removing the replacement from the configuration releases it.

## Test

`kernel/admission_limits.rs`: `base_that_a_paused_vm_leaves_no_memory_is_skipped_until_it_resumes`. `bases.rs`: `pages_stay_on_a_retired_base_while_its_replacement_waits_for_memory`.
