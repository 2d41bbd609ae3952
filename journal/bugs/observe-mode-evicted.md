# The mode `observe` evicted and spilled

Found by independent model testers of the operator's tools and of the request record.

## Symptom

In `observe`, pages that had only been read left RAM again. On a host whose guests exceeded the budget, written pages went to the disk.

## Cause

Evicting a clean page needs no credit, so the service's refusal never applied, and the client checked only for `off`. Admission counted on
spill space in every mode.

## Fix

Clean pages leave only in the mode `on`, or where the alternative is a spill. A VM that asks for admission in `observe` keeps its full size as its
minimum until the mode changes.

Such a host therefore admits no more than its budget: under `run` a further VM runs unpooled, and through the API it gets `ENOMEM`.
A host that was overcommitted before the mode changed still spills, because that keeps the budget.

## Tests

`observe_mode::*`
