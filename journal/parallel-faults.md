# Parallel faults

## Problem

One thread resolved all faults of a VM, and held the pager's lock while it decoded, decrypted and waited for the disk. There were three ways to restore
a page: for faults, for readahead, and for spilled pages in bulk.

## Design

There is one way: plan and reserve allowance under the lock, load without it, and map only the pages whose state is unchanged. The mapping stays under the lock.
Reading a discard event releases its caller at once, so a copy that ran outside the lock could land after the discard had returned.

| Who takes a fault | Verdict |
|---|---|
| A dispatcher hands it to a pool | Not built: every fault would pay for a second wake-up |
| Every worker blocks in `poll` or `read` | Not built: the kernel wakes all of them |
| **Every worker waits in one edge-triggered epoll set** | The kernel wakes the one that slept last, and that one resolves the fault |

A worker reads events before it maps its previous page. Otherwise one thread that faults again quickly would look like two, and two that alternate like one.
Faults on spilled pages do pay for a hand-over, to workers of their own, so that a hung disk can never occupy the last reader of the userfaultfd.
At first a read of several events started only one worker, and the test with four held disk reads hung.

## Stopping a VM

`SIGSTOP` and the freezer do not complete while a system call faults on an evicted page. In Linux 6.12, `handle_userfault` in `fs/userfaultfd.c` sleeps
interruptibly and returns `VM_FAULT_RETRY` as soon as a signal is pending. The thread can act on that signal only on its way to user space, so a fault
inside a system call is repeated at once, until the page arrives. The workers that would supply it belong to the same thread group and cgroup, and
have stopped.

Only a handler outside both could end this, and a VM would then depend on another process. The VM continues correctly when it resumes.
