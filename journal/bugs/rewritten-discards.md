# Pages that stayed `Discarding`

Found by independent model testers of the client and of the spill path.

## Symptom

Written pages could be neither evicted nor spilled, and a VM whose allowance they filled was stopped. It took `MADV_FREE` through the API,
or `MADV_DONTNEED` during an unregistration or a bypass.

## Cause

userfaultfd reports a discard before the kernel drops the pages, and nothing reports its end. Staging a page in between would let its
content survive, so it stayed `Discarding` until the client saw it absent. In all three cases it is rewritten without a fault, and
is never seen absent.

## Options

| Option | Why not |
|---|---|
| Drop the pages when the event is read | Reading it releases the caller, whose next write would be lost. |
| A timeout | The caller can wait for a core or the mmap lock for any time. |
| Treat changed content as proof | A write that races with the discard would keep the rest of the old page. |
| Leave a marker in the page table for the discard to clear | It cannot be set atomically with the move. |

## Fix

A grace period, as in RCU. A thread inside `madvise` runs or sleeps uninterruptibly, and gains no user time. The client marks the
`Discarding` pages, and then waits until it has seen each thread of `/proc/self/task` asleep, stopped, gone, blocked elsewhere, or with more
user time. Marked pages that no new discard has covered become `Resident`. The user time comes from the thread's CPU clock, because
the figure in `/proc` is scaled and can rise inside a system call.

It costs one descriptor, and a pass over the threads every 200 ms (10 ms during a shortage) while a discarded page is present.
A thread that never leaves the kernel and never sleeps delays the end, except [an io_uring's polling thread](polling-thread-kept-discards.md). So does a security policy that denies `/proc/self/task`.

## Tests

`rewritten_discards::*`, and `thread_states::tests::grace_period_lasts_until_a_discard_in_progress_returns`
