# PooledMemory could not be unregistered

## Symptom

An independent model tester of the client found that `unregister` failed for good after `declare_nested_virtualization` on an
old kernel, and that the drop then leaked the guest's RAM.

## Cause

It assumed that each mapping was still exactly one region. A split had the same effect.

## Fix

It releases whatever regions the client has within each mapping.

## Cost

None.

## Tests

`memory_is_unregistered_after_the_client_has_released_or_split_its_regions` in `tests/vm_memory.rs`.
