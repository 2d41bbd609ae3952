# `evict` succeeded for memory that is not pooled

A lead of an independent model tester of the operator's tools. Release 0.2.0 has it too.

## Symptom

For a program with 16 MiB of shared memory, `evict` printed "0 B evicted, 0 B spilled, 16.0 MiB unpooled" and exited with 0.

## Cause

The client evicts its regions, and reports success if it has none. The command printed the unpooled size, but did not judge it.

## Fix

`evict` fails with the client's reason if more than 32 MiB or most of the VM's memory is unpooled. Its pooled memory is still evicted.
Failing only for a VM without a region would miss a QEMU with shared RAM, whose ROMs and video RAM are pooled.

The first version failed for any unpooled byte. A model review pointed out that this also hits plain guests: one whose registration is pending, and one that has only just fitted and whose firmware was refused.
So the command first waits up to 30 s for a pending registration, and only prints the size of an unpooled part as small as firmware and video RAM.

## Cost

`evict` now exits with 1 for a VM with a larger unpooled part.

## Test

`run/unpooled_memory.rs`: `evict_fails_for_unpooled_memory_and_names_the_reason`. `kernel/unpooled_memory.rs`: `evict_waits_for_a_pending_registration_and_accepts_unpooled_firmware`.
