# Process 1 ran on after a lost page

Found by an independent model tester of `coldpool run`.

## Symptom

As process 1 of a container, a VM that handles `SIGBUS` ran on after it had lost a page.

## Cause

The kernel ignores a `SIGKILL` that the init process of a pid namespace sends to itself.

## Fix

If the signal returns, the client calls `_exit(137)`. There is no cost.

## Tests

`confinement::process_1_of_a_namespace_is_terminated_by_an_unrestorable_page`
