# coldpool run reset an ignored SIGPIPE

## Symptom

An independent model tester of `coldpool run` found that a program which expected `EPIPE`, as under systemd, was killed by
`SIGPIPE`.

## Cause

Rust's runtime ignores the signal, and `Command` sets it to the default action.

## Fix

A constructor records the disposition before the runtime starts, and `run` restores it.

## Cost

None.

## Tests

`the_program_inherits_the_disposition_of_sigpipe` in `tests/run/host_process.rs` fails on c2a0c93.
