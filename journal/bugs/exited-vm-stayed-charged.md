# A VM stayed charged while its child lived

## Symptom

Independent model testers of the service and of `coldpool run` found that a dead VM stayed listed, and that its replacement
was refused, while a child that had called no `exec` lived.

## Cause

The child inherited the socket and the lock on the ledger record. It also kept the segments and the spill file, so watching
the pid in the service would have uncharged memory that was still in use.

## Fix

The client marks these open files with `F_SETSIG`, and a fork handler closes the marked ones in the child. A list of numbers
would need a lock across the fork, and a stale entry would close a file of the program.

## Cost

One `fcntl` per received descriptor, and one per descriptor number in each child. On the C and Rust APIs, a child of `_Fork`
or `clone` runs no handler and keeps them.

## Tests

`a_vm_is_uncharged_at_its_exit_although_its_child_lives` in `tests/run/forking.rs` fails on c2a0c93.
