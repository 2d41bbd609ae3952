# The userfaultfd became standard error

## Symptom

An independent model tester of `coldpool run` found that a program that had closed standard error aborted when it later
redirected it.

## Cause

The client's descriptors took the lowest free numbers.

## Fix

Placeholders occupy the closed standard streams while a client starts, and the descriptors that it keeps later are moved
above them.

## Cost

One `open` per start.

## Tests

`the_number_of_a_closed_standard_error_stays_free` in `tests/run/host_process.rs` fails on c2a0c93.
