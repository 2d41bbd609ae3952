# A reused descriptor number deadlocked a freeze

Found by `tools/check-debian-kernel`, where `freeze_completes_while_a_write_through_a_closed_descriptor_faults` timed out. It also did so on a saturated machine.

## Symptom

A freeze of the spill file system waited for a write from guest memory, whose descriptor the program had closed. The freeze ended only with a grant, or advanced by a few batches every 15 s.

## Cause

The first guess was the emulator's speed, but the test still failed with a timeout of 300 s.

1. The client [writes through a mapping](freeze-deadlock.md) unless the faulting call concerns another file system, which it reads from the call's descriptor number. Any later `open` can reuse that number.
2. The thread for those writes ended after 1 s without a write. For a call that it cannot identify, its successor waited 10 s again.

## Fix

After the 10 s, or once a batch has passed the freeze, the descriptor no longer exempts a call, and the thread stays for 10 s after its last write.

## Cost

On a completely frozen file system, a transfer with another disk now also starts a mapped write after 10 s, if the VM has a file on the frozen one. A `fork` of that VM then waits for the thaw. A grant still takes effect.

## Tests

`freeze_completes_while_a_write_through_a_reused_descriptor_faults` and `thread_for_mapped_writes_outlasts_a_pause_between_faults` in `tests/kernel/spill_reservations.rs`.

A first version of the second test paused the process with `SIGSTOP`. The faulting thread then [spins with its pending signal](open-waits-and-limits.md), the client does not see it in a fault, and the freeze again needs a grant. That is not fixed.

The `grant_ends_the_wait_*` tests allowed 6 s for a transfer of 32 MiB, as a proxy for "no mapped write has begun". They now look for the mapping itself.
