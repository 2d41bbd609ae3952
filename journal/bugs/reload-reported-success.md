# `systemctl reload` succeeded although nothing was applied

Found by independent model testers of the operator's tools and of the package, at c2a0c93.

## Symptom

The command exited with 0 for files that the service refused, so a user who was removed in the same edit kept access. After the documented
change of `spill_dir` it also exited with 0, and left the service with a read-only directory.

## Cause

The unit checked the file in another process, with another mount namespace, and then sent `SIGHUP`, which has no answer.

## Fix

The unit runs `coldpool reload`, which gets the service's own result over the operator's socket. A reload that changes `spill_dir` to an unusable
directory fails. The unit [needs no `ReadWritePaths=`](spill-disk-blocked-restart.md), which only a restart would apply.

## Cost

One more command and operator request. A reload takes as long as reading the bases.

## Test

`operator/reload.rs`: `reload_of_the_unit_succeeds_only_if_the_service_has_applied_the_file` runs the unit's own `ExecReload=` line.
