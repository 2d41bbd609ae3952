# A serial socket that waited for its client let a guest skip admission

## Symptom

An independent model tester of the clients started QEMU 10.0 with a memory backend besides `-m`, and `-serial unix:PATH,server=on`.
The 512 MiB of `-m` were refused, but the guest ran, and the kernel counted 457 MiB in a budget of 200.

## Cause

QEMU waits for the client in a GLib loop, between the two backends. Debian 13's GLib calls `ppoll` there, which the library took for
[QEMU's event loop](admission-of-all-backends.md).

## Fix

In QEMU, a `ppoll` counts only if the executable itself calls it. Interposing `g_main_loop_run` instead was rejected, because the
library could not find the real function in a program that loads GLib with `dlopen`.

## Cost

None. Reading the caller's address takes two instructions that exist only for x86-64, so other architectures keep the bug.

## Tests

`only_a_poll_of_qemu_itself_ends_its_start` in `tests/run/startup.rs` fails without the fix.
