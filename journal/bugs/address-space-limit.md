# A VM at its address space limit could not read its evicted pages

Found by independent model testers of the clients and of the request record.

## Symptom

At `RLIMIT_AS` or `RLIMIT_DATA`, a read of evicted pages hung, or the control thread aborted the process. The same program ran on with plain memory.

## Cause

The client creates workers, decoders and the buffer that frees a segment only when it needs them. A failed mapping was either dropped, so that a fault
waited forever, or a panic.

## Fix

Each client keeps 64 MiB of address space mapped and untouched. Under a limit, each new buffer, stack or heap block first tests whether it fits with 2 MiB to spare
for `malloc`, and otherwise unmaps that much of the reserve. The supervisor takes it back when there is room. Staging areas, request buffers and bases
do not draw on it, since their failure is a refusal.

Mapping every buffer in advance was rejected: it would not cover the threads' stacks, the heap or zstd's contexts.

The first version aborted in a fault worker whose first `malloc` came after the limit: the C library could map no heap for it. Threads now call `malloc` when they start,
and the C library's allocator is retried after the reserve has made room.

## Cost

64 MiB of address space per process, which are writable and so count as data only under `RLIMIT_DATA`. Another model tester found that this ended a QEMU under a limit of 244 MiB,
so the reserve now takes at most 1/32 of a limit that exists at the start. A third found that the 4 MiB under a limit of 128 MiB served one mapping, and that
the next fault panicked, so it has at least 8 MiB. Each mapping costs two `getrlimit` calls, and under a limit a trial mapping.

## Limits

The reserve is finite. It does not cover a limit below the present size of the process, a program that takes each freed byte, or a table of over two million spill slots.
The smallest reserve was measured on three cores only; more cores start more workers. A Rust program's own allocator does not know it.

## Tests

`address_limits::*` in `tests/kernel`. The first was expected to fail before the fix.
