# Open bugs of VMs that are short of a resource

Independent model testers of the spill path and of the clients found these. Each has a test in `kernel/memory_pressure/known_issues.rs` that is expected to fail.

| What happens | Cause | Why it is open | Test |
|---|---|---|---|
| Buffers registered with io_uring or RDMA fill the allowance, and the VM waits for a grant | Pinned pages cannot be spilled | [The minimum follows the pins](long-term-pins.md), but not before they exist | `known_issue_long_term_pins_beyond_the_allowance_block_the_vm` |
| `SIGSTOP` does not complete while a system call waits for a page | The kernel repeats the fault, and the workers have stopped | [A handler in another process](../parallel-faults.md#stopping-a-vm) was tried, and does not end such a wait | `known_issue_vm_does_not_stop_while_a_system_call_waits_for_a_page` |
| A killed VM does not exit while its spill disk hangs | The spill thread sleeps uninterruptibly in its write | [Four other writers](hung-disk-blocked-close.md#what-remains) were tried | `known_issue_killed_vm_does_not_exit_while_its_spill_disk_hangs` |

## A second look at pins beyond the allowance

These ways were first rejected on paper. Code was tried later, for [long-term pins](long-term-pins.md) and for [large calls](pins-beyond-the-reserve.md).

| Idea | Why not |
|---|---|
| Make the transfer let go | A fault inside `pin_user_pages` ends only with a page, a fatal signal or poison. Poison fails the guest's I/O, and other threads' accesses too |
| Refuse a large registration early | io_uring adds to `VmPin` only after it has pinned the whole buffer, so the client cannot tell it from a transfer |
| No limit on the overdraft | Long-term pins never repay it, so one VM could exceed the budget by its whole size |
| Keep a last few pages for the other threads | A guest cannot usefully run in them |

The overdraft is at most 16 MiB, is reported as used, shows in `status` and on standard error, and is spilled when the pins end. Beyond it the VM waits visibly.
[Ordinary transfers that reached the overdraft](reused-buffers-exhausted-the-pin-reserve.md) were a separate bug.
