# A domain with `bases = []` still got a base

Found by independent model testers of isolation and of the operator's tools, at c2a0c93.

## Symptom

After a reload removed a base from one domain, its VMs kept it, and new VMs of a sharing domain got it through matching segments.

## Cause

A copy was retired only when no domain used it.

## Fix

Retirement is decided for each holder, by its domain's list. Segments that need a retired base leave the index.

## Cost

Their pages are not deduplicated until compaction has rewritten them.

## Test

`operator/base_delivery.rs`: `domain_that_drops_a_base_gets_it_no_more_while_another_domain_keeps_it`. It fails at c2a0c93.
