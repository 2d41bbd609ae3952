# After a rollback, base records made VM names ambiguous

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

Under release 0.1.0, commands by name were refused, and the loop for backing out stopped at pid 0.

## Cause

That release lists a base record as a VM, and the record had the name of the real one.

## Fix

The record is named `public-bases`, and the loop skips pid 0. Release 0.1.0 still lists it, which is what makes it charge the base.

## Cost

None.

## Test

`operator/base_delivery.rs`: `base_record_does_not_have_the_name_of_its_vm`. It fails at c2a0c93.
