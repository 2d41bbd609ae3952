# Unregistering gave up while its allowance was growing

## Symptom

An independent model tester of the request record saw unregistering fail with `ENOMEM` beside a running service.

## Cause

It waited 3 s for the whole allowance. On a full host the other VMs must first compress or spill that much, which can take longer.
The tester's own runs were not repeated, so some of those failures may have had a host without room.

## Fix

The wait is repeated for as long as each round of 3 s has raised the allowance, up to 60 s. A call that fails can take that much longer.
Calls under `coldpool run` keep their own limits.

## Test

`explicit_restores::unregistering_waits_for_an_allowance_that_keeps_growing`
