# An empty fine probe made an estimate NaN

Found by a model that read the code.

## Symptom

None was seen in a running VM.

## Cause

A probe of no pages divided 0 by 0, and the running estimate of cold pages then stayed NaN.

## Fix

Such a probe leaves the estimates alone. There is no cost.

## Tests

None any more: [the reclaim policy](../reclaim-policy.md) has no such estimates.
