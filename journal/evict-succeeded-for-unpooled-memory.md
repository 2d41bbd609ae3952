# `evict` succeeded for memory that is not pooled

A lead of an independent model tester of the operator's tools. Release 0.2.0 has it too.

## Symptom

For a program with 16 MiB of shared memory, `evict` printed "0 B evicted, 0 B spilled, 16.0 MiB unpooled" and exited with 0.

## Cause

The client evicts its regions, and reports success if it has none. The command printed the unpooled size, but did not judge it.

## Fix

`evict` fails with the client's reason if the VM reports unpooled memory. Its pooled memory is still evicted.
Failing only for a VM without a region would miss a QEMU with shared RAM, whose ROMs and video RAM are pooled.

## Cost

`evict` now exits with 1 for a VM of which only a part is pooled.

## Test

`run/unpooled_memory.rs`: `evict_fails_for_unpooled_memory_and_names_the_reason`.
