# Long-term pins fill a VM's allowance

Found by an independent model tester of the spill path. Fixed for pins that precede a reclaim, and open for the others.

## How it showed

Buffers that are registered with io_uring or RDMA cannot be spilled.

| Case | Effect |
|---|---|
| A VM of 192 MiB pinned 128 MiB. A neighbor then filled the budget of 200 MiB, and the service was killed | Reclaims had left the VM exactly its pins. It ran on the [pin reserve](pin-reserve.md), and took 40 and 49 s to rewrite 16 MiB |
| A VM registers more than its allowance while the service is down | It waits for the service |

## Fix for the first case

Before each reclaim, the client reads `VmPin`. Its minimum then includes the pins, 1/32 of their size and the usual resident floor. While it has pins, it reads again every 2 s.
The rewrite takes 0.9 s, and 16 MiB of direct I/O 1.0 s instead of 11 to 14 s. That build took the size of the pins from a constant, for the reason in the last row below.

| Attempt | Result |
|---|---|
| Read `VmPin` only once a search finds no victim | The allowance is gone by then, and a full host does not grant a minimum above an equal share. The VM got 0.5 MiB more, and the rewrite took 14 s |
| Rely on `VmPin` for all processes | On Linux 7.3 it stayed 0 for a ring of a process with `CAP_IPC_LOCK`. A patch to `io_buffer_account_pin` returns early without `ctx->user`, which is probably the cause. Such a VM gets no higher minimum |

## Cost

The pins count like `--min-resident`. In the case above the neighbor kept 29 instead of 53 MiB. `VmPin` also counts memory outside the guest's RAM, so such pins
protect as many guest pages. A VM without pins has the same minimum as before, and each reclaim reads one more file in `/proc`.

## What remains

A registration that does not fit needs more RAM than the VM may have, all at once, and `VmPin` shows it only afterwards. Only a failure of the call could end the wait.
A standalone prototype poisoned one page of a registration of 4 MiB, and mapped it 200 µs later. That failed 99 of 100 registrations with `EFAULT`, so it works as a refusal.
But the client cannot tell a registration from a guest's transfer, which [fails in the same way](pins-beyond-the-reserve.md). So the VM waits, and says so.

An independent model tester found that a VM at its minimum read 200 MiB in 63 s with 16 MiB of registered buffers, and in 1.5 s without. It was as slow before the fix, and was not profiled.

## Tests

`minimum_includes_a_resident_floor_beside_long_term_pins_until_they_end`, and `known_issue_long_term_pins_beyond_the_allowance_block_the_vm` for what remains.
