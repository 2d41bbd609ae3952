# Direct I/O that reused its buffers exhausted the pin reserve

## How it showed

An independent model tester of the request record ran 64 threads with 1 MiB buffers in a VM at its minimum allowance, with the service dead. Each repeated
its transfer with one new page. The VM hung after 24 transfers, 16 MiB beyond its allowance, and three such VMs took 806 MiB of a budget of 784.
With unchanged buffers, a vCPU waited 60 s for one page. Separately, a test on an emulated host with a slow disk overdrew by 2.2 MB.

## Cause

[The reserve](pin-reserve.md) assumed that spilling refills it between two owners. But the next transfer pins a resident buffer again within microseconds
and without a fault, and a staged page returned without asking for memory. Its thread then queued behind all others, holding part of the reserve,
while the next owner took another part. A transfer that was still in flight after 1 s probably had the same effect on the slow disk.

## Fix

| Question | Choice |
|---|---|
| Who may own a reserve that is partly pinned? | Only a thread that may hold those pins: an earlier owner, or one that began to wait after them. It needs no more than the rest. After 1 s without one, anyone |
| How do the pages come back? | The client polls the first page of each owner's loan every millisecond. In the first moment without a pin it stages them all |
| What keeps them from being pinned again? | While the reserve is refilled, a fault on a staged page waits like one on an absent page |
| A slow disk? | The overdraft waits 10 s instead of 1 s while earlier owners' pages are pinned (`overdraft_waits_longer_while_another_transfer_may_be_on_a_slow_disk`) |
| vCPUs? | A thread that has pinned nothing in a whole turn gets every other turn |

The first version preferred the newest waiter. With a new thread for each transfer, as in QEMU's pool, an older holder then starved with its pins, and the
reserve never became whole. Taking the oldest of the later waiters still left one of twelve starved copies of the test unfinished after 100 s, presumably because
a thread whose buffer had just been taken counted as a holder. Faults on recalled pages now come last.

With the tester's load, the peak is 249 of 272 MiB, and three VMs take 747 of 784.

## Cost

The choice of an owner is a guess, so many wrong ones in a row can still use up the reserve. Fairness is statistical too: a poll must fall between two transfers, which took about seven turns on saturated cores.
In this state a VM stays slow. With 128 reused buffers, a transfer waited up to 50 s and an access 3.7 s. The control thread wakes 1,000 times a second meanwhile.

## Tests

`threads_that_reuse_their_buffers_take_turns_within_the_minimum_allowance` and `buffers_that_other_threads_reuse_take_turns_within_the_minimum_allowance`.
The slow disk has no test.

This choice of an owner still [starved transfers](transfers-starved-at-the-pin-reserve.md), and has been refined.
