# A rollback made a custom `spill_dir` read-only

Found by an independent model tester of the package, and then reproduced in an emulated Debian 13 host.

## Symptom

After a rollback to release 0.2.0, `status` showed `CANNOT SPILL` with `Read-only file system`, and a VM at 1.44 times the budget was refused.

## Cause

That release has `ProtectSystem=strict`, and needs a drop-in with `ReadWritePaths=`. The [present unit](spill-disk-blocked-restart.md) needs none, and the upgrade steps remove it.

## Fix

The package repeats `ProtectSystem=full` in a drop-in below `/etc`. That makes it a configuration file, which dpkg leaves in place on a rollback and deletes on a purge.
A step in the manual was rejected, because a rollback is made in a hurry. A maintainer script would have to create and delete the same file itself.

## Cost

After a rollback, release 0.2.0 runs with `full` instead of `strict` until the operator deletes the file.

## Test

`operator/packaging.rs`: `setting_that_keeps_spill_dir_writable_outlasts_a_rollback` checks the package. The rollback itself ran once
in the emulated host without the file, where the VM was refused, and once with it, where it was admitted.
