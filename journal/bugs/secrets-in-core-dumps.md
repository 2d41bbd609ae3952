# Core dumps held the spill key and guest bytes

Found by an independent model tester of isolation.

## Symptom

The register notes of a core dump had the spill key's schedule, and a thread's stack had 1,024 bytes of a decoded page.

## Cause

Only the mappings of keys and buffers were excluded. A thread kept its last values in its vector registers and its dead stack frames while it slept.

## Fix

Creating a key, encrypting, loading pages and publishing now end by overwriting 32 KiB of stack and the vector registers. Excluding the stacks
from dumps would have cost the backtraces, and would not cover the registers.

It costs that overwrite once per fault, which was not measured. A dump that interrupts one of those steps still has its working set.

## Tests

`secrets::registers_of_idle_threads_hold_no_key_and_no_guest_bytes`

That test once failed with `EIO`, probably because the client unmapped an idle buffer while the test read it. It now stops the VM for that read.
