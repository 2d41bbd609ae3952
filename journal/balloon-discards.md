# A balloon's discards

## Problem

QEMU's balloon calls `MADV_DONTNEED` for each 4 KiB page. On a pooled range, each call sleeps until a fault worker has read its event. Inflating 768 MiB took
5 times as long as without the pool on idle cores, and 15 to 29 times on busy ones, where each of the two wake-ups waits for a core.

## Options

A Debian guest of 1 GiB under TCG inflates its balloon by 768 MiB. Single runs, in seconds, on a machine with a load average of 100 to 140 on 32 cores. Without the pool it took 1.1 to 1.3 s.

| Option | Resident guest | Evicted guest |
|---|--:|--:|
| The kernel's event | 37.1 | 19.5 |
| The calling thread updates the page table, stages a resident page, and frees it there | 5.4, 6.4 | 7.8, 9.2 |
| **It also stages up to 64 pages ahead of a run** | 3.1 | 6.3 |
| Unregister the chunk from the userfaultfd while discards arrive | Not built: it needs Linux 6.17, a timer, and a chunk without stored pages | |

Staging one page takes about 14 system calls and two TLB flushes. With the lookahead, a discard is one `madvise` on the staging area, as without the pool, and four changes of the signal mask.
The lookahead has no state: it is as long as the hole behind the page, so it doubles along a run.

With [runs restored by their fault](prefetching.md), at `d58a1fd`, the evicted guest took 2.8 s against 0.9 s without the pool. That is 3.1 times, and the aim was 3.

## Wrong guess

"The pages of an evicted guest are discarded without a system call, so it is the fast case." Debian's kernel zeroes each page that it allocates, also for the balloon. So every page is first restored, and then discarded.

## Limits

Only QEMU takes this path, since the thread of another VMM may have a seccomp allowlist without the client's calls. Programs that use the C API call the kernel.
A pinned or poisoned page, and any discard of 2 MiB or more, go to the kernel as before.
