# One call pins more than the pin reserve

Open. It is the limit of [the reserve](pin-reserve.md). An independent model tester of the clients found the case of polled I/O.

## Symptom

A VM at its allowance has no service. One thread pins more than the reserve, and releases nothing until it has all of its pages. It takes up to 16 MiB beyond the allowance, and then waits.

| Call | Result at the minimum allowance |
|---|---|
| A registration of 16 MiB with io_uring | Exceeds the allowance until it is unregistered |
| 256 requests of 256 KiB in one batch, on a ring with `IORING_SETUP_IOPOLL` and `SQPOLL` | None completed in 240 s, and the whole VM stalled. Only the submitting thread polls for the completions that would release the pins |
| One `pread` or `pwrite` of 8, 32 or 128 MiB with `O_DIRECT` on ext4, with and without huge pages | No excess, in one run each. The kernel submits and releases such a transfer in parts |

So a large size alone did not cause it for an ordinary transfer.

## Attempts

| Attempt | Measured | Why it was dropped |
|---|---|---|
| Add the 16 MiB to every VM's reserve, and allow no overdraft | The registration stays within the allowance. 32 untouched VMs of 256 MiB use 760 instead of 248 MiB. A budget of 4 GiB admits as many as before: 14, or 32 at twice the budget. Where the minimums set the limit, 512 MiB admit 16 instead of 35 | Every VM pays for what few need, and a larger call waits as before |
| Make the call let go: poison the page on which it waits, and map it afterwards. A block request that has some pages is submitted with those | In a standalone prototype, a direct read of 4 MiB failed with `EFAULT` in 40 of 100 runs if the page followed at once, and in all 100 if it followed after 200 µs | The next request faults on the same poison, and the guest gets an I/O error |
| Poll the device for the ring. A prototype in another process read one block every 20 ms through a polled ring of its own, which completes all requests of that queue | On an emulated host with one poll queue, the tester's VM completed 512 requests in 200 s, within the budget, and its other thread stalled for at most 1.8 s. A batch took up to 155 s, so the load was unfinished | It ends the deadlock, but the client would have to read the guest's disks through io_uring, which a seccomp filter can punish with death, and from a core of each poll queue |

`coldpool set --min-resident` keeps the memory that such a VMM needs.

## Test

`known_issue_transfer_larger_than_the_pin_reserve_exceeds_the_allowance` uses the registration. The polled batch has no test of its own, since it needs a device with poll queues.
