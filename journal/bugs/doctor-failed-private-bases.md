# `doctor` failed a good base when a VM's user ran it

Found by a model review of [the check of bases](doctor-missed-bases-and-users.md), and then reproduced.

## Symptom

It exited with 1 and advised a rebuild, with `Permission denied` for a base in `/var/lib/coldpool`.

## Cause

It opened the files as the caller. A VM never opens them: it gets the service's copy.

## Fix

Only root and the service's user check the bases, as with the spill directory.

## Cost

None.

## Test

`operator/socket_access.rs`: `doctor_does_not_fail_a_base_that_only_the_service_may_read`.
