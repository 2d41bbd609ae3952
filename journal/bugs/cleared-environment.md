# clearenv sent the advice to KSM

## Symptom

An independent model tester of `coldpool run` found that a program which cleared its environment was not pooled.

## Cause

The library read its options at each advice.

## Fix

It reads them when it is loaded.

## Cost

None.

## Tests

`a_program_that_clears_its_environment_is_pooled` in `tests/run/host_process.rs` fails on c2a0c93.
