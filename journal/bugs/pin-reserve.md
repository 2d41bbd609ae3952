# Parallel direct I/O deadlocked at the allowance

## How it showed

Independent model testers of QEMU guests and of the spill path evicted a guest, filled the host, killed the service, and let the guest write to a
local `cache=none` disk. QEMU died 20 s later. With the service running, the same happened once segments filled the budget.

## Cause

The kernel pins a transfer's pages one by one, and keeps them while it faults on the next. Sixteen threads with 1 MiB each pinned all 4 MiB of the
resident floor, and each waited for a page that only another's completion could free.

## Fix

A floor for 256 requests of 1 MiB would cost a tenth of the host. Instead, faults leave a reserve of 1/64 of the VM free, at most 8 MiB. When a search
finds no page to spill, the oldest waiter's thread owns the reserve until its transfer ends. The next owner is chosen after the next search that
fails, so spilling has refilled the reserve by then.

| Question | Rejected | Choice |
|---|---|---|
| When does the reserve change hands? | After a fixed number of pages: a standalone prototype deadlocked. Once it is refilled: on paper, a thread with a steady supply of requests keeps it forever | On each of the owner's faults, the client tries to move its previous page. If that works, the transfer has ended |
| A thread that pins nothing, such as a vCPU? | | It gets 32 pages, which one instruction can need |
| Overlapping buffers, where another thread keeps the owner's pages pinned? | | Threads that have faulted on an owner's page own the reserve next |
| How does the service learn of the reserve? | A larger demand: the service derives the guest's size from it | It counts as used memory, like the publication margin, so older services keep it too |

A transfer that is larger than the reserve can still use it up. After 1 s its thread then takes up to 16 MiB beyond the allowance.
That is reported as used, shown in `status` and on standard error, and spilled as soon as the pins end. Beyond it, the VM waits for a grant.
The first version gave the overdraft to buffers registered with io_uring too, which never repay it. A process whose `VmPin` exceeds the reserve now gets none.

The search for a victim visited each chunk of pinned pages once for every chunk of the VM. It now visits it once.

## Cost

Each VM's minimum, used memory and spill reservation grow by the reserve: 2.4 GiB for 300 VMs, or 0.3% of a host with 768 GiB.
While a VM is in this state, its transfers run one at a time.

## Tests

`many_direct_transfers_finish_within_the_minimum_allowance`, `large_direct_transfers_of_huge_pages_finish_within_the_minimum_allowance` and
`direct_transfers_of_overlapping_buffers_finish_within_the_minimum_allowance`.
`known_issue_transfer_larger_than_the_pin_reserve_exceeds_the_allowance` shows the overdraft and its end.

The reserve made `reading_untouched_memory_neither_spills_nor_asks_for_allowance` fail once: mapped zero pages had filled the allowance up to the
level that reports pressure. They now count as free there, since faults unmap them first.
