# `set` reported the error of another command

## How it showed

An independent model tester of the request record ran `set` during a `restore` that then failed. It exited with 1 and the restore's message.
In three concurrent loads, 10 of 179 `set` commands reported another command's error.

## Cause

A VM reports one error, that of the command that finished last, and each command waits until none is pending.
A client applies a policy at once and cannot fail to, so the error that `set` found was never its own.

## Fix

`set` does not read the error.

The same field had the opposite fault, found by reading: a `set` or `resume` that finished just after a failed `evict` cleared the error, and `evict` exited with 0.
The service now counts failures. A second fix, in which the client kept its error across those commands, was removed: the service counted the repeated
error as a new failure, so that a complete `evict` exited with 1, as an independent model tester found.

## Cost

None. `set` still waits for the commands that it overlaps.

## Test

`set_succeeds_beside_an_evict_that_fails`.
