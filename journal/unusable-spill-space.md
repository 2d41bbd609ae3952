# Spill space that cannot be used

## Problem

At `ff33910` a client counted its reservation as cover from the moment of `fallocate`, and a fault at the allowance had two outcomes:
spill now, under the pager's lock, or poison the page. Four ordinary set-ups made the first one impossible:

| Set-up | What happened |
|---|---|
| A `cache=none` disk on overlayfs or NFS, or vhost-scsi | The client refuses to free pages then, but had given up its allowance. The VM died at 12% budget use |
| The spill disk failed | A VM with nothing on it died at 24% budget use |
| The spill disk hung | `fallocate` blocked the control thread, and a write blocked every fault of the VM |
| btrfs, disk full | `fallocate` covers the first write of a block only |

The common cause is that "reserved" stood for "usable", and that a fault could not wait.

## Decisions

**Usability is state of the allowance.** `AllowanceController` has the file's status and whether unpinned I/O exists, and every
step that lowers the allowance asks it. A VM that cannot spill reports its demand as its minimum, so admission needed no special case.

**One thread makes every write and reservation.** The alternative was to keep the calls on their threads and drop the lock around
them. A fault worker that hangs in a write is still a fault that a grant cannot serve, and the control thread could not receive that grant.
Pages stay staged under a ticket during the write, as in a publication, so a hung write holds no page that the guest wants.
A call that takes 2 s marks the disk as failed, and a test write clears that.

**A failed disk needs a reclaim of its own.** My first plan was for the client alone to raise its minimum. On paper that fails: every
idle VM notices the failure at its next reclaim and keeps what it holds, while the VM that grows gets nothing. Reporting the low minimum
instead would let the service admit VMs on cover that does not exist. `ReclaimUncovered` therefore takes unused allowance only
while some fault is blocked, and only from VMs whose disk has failed.

**The wait for a grant is bounded.** In `8ceb6c7` it was not, on the view that a stalled guest loses no data. Two tests of the promise that a VM stops
rather than hangs then hung, and they were right: when the budget has no room, nothing ends that wait. `ceb329b` stops the VM after 20 s.
The time is counted in report intervals, so a paused process does not use it up, and neither does a disk that still hangs.

**Keys belong to slots.** The nonce has 32 bits of generation, because the page state has no more. A 64-bit counter would have fixed the nonce
but not the amount of data under one key. Each slot now points to its key, for 8 bytes more, the writer takes a new one every 2^24 writes,
and an old key ends with its last page.

**btrfs** gets `FS_NOCOW_FL` when the file is created. File systems that are not known to pin pages are refused as spill directories.

## A mistake in the tests

The first version of the disk tests mounted a loop device in the test thread's mount namespace, and passed the path to a child process.
The launcher spawns children from one long-lived thread, which was outside that namespace whenever another test had started first. The child then
filled and froze the machine's root file system, and only `EPERM` kept it from shutting that down. The disk now has no mount point,
and each call checks the device of the descriptor that it uses.
