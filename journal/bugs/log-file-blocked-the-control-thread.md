# A log file on the frozen spill disk blocked the control thread

Found by an independent model tester of the request record.

## Symptom

A VM's standard error was a file beside the spill files. When that file system was frozen, the VM kept waiting for memory although the service had granted its full size.
With asynchronous I/O on the same file system, `fsfreeze` never returned.

## Cause

After 5 s the control thread printed "the guest waits for memory". [It polls first](full-standard-error.md), but a regular file is always writable, so the `write` waited for the thaw.
The thread then received no grant, and did not start [the thread that spills during a freeze](freeze-deadlock.md).

## Fix

Each line of one of the library's threads is written by a temporary thread, for which the caller waits up to 2 s. With a healthy disk, lines therefore keep their order, and precede the signal
that stops a VM. While four lines wait, later ones are dropped.

The program's own threads still write directly, because a seccomp filter may forbid them to start a thread. They print only about a call of theirs, and wait as for any line of their own.
So does the last line before an abort.

## Cost

A thread start per line. A hung log delays grants by up to 2 s for each of four lines.

## Test

`spill_reservations::grant_ends_the_wait_of_a_vm_whose_log_is_on_the_frozen_spill_disk`
