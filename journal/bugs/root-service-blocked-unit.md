# VMs of a service of root could not reconnect to the packaged one

Found by an independent model tester of the package, at c2a0c93.

## Symptom

After root had run `coldpool serve` on `/run/coldpool`, the unit refused those VMs for good.

## Cause

Their ledger records belonged to root. So did any domain directory that root created, which failed the start, and the segments, which have mode 0400.

## Fix

A service of root gives its files to the owner of the runtime directory. A record that cannot be written is replaced. Segments and bases of root are accepted,
and passed on as duplicates because they cannot be opened again. Switching root to the directory's user was rejected, because it could lose access to its spill directory and bases.

## Cost

The VMs that get such a file share its description.

## Test

`operator/recovery.rs`: `unprivileged_service_takes_over_the_vms_and_segments_of_one_of_root`. It fails at c2a0c93.
