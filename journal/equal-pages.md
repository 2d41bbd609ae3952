# Equal pages of an isolated VM

## Problem

The service keeps neither files nor an index of a private scope, because a paused service must not keep alive what a VM frees. So it found equal pages only within a batch or a round, and both are small when memory is short.
A VM with 16 MiB repeated 24 times settled at 10.4 MiB in a budget of 2 GiB, and at 110.7 MiB in one of 320 MiB. A real guest settled at 305 MiB instead of 215.

## Options

| Option | Cost | Verdict |
|---|---|---|
| The shared scopes' index, on copies of the fingerprints | 18 bytes per page for good, or 2.4% of a dense pool. About 0.3 µs per page on the event loop, which is all of its time in a storm | Not built |
| A table of short hashes | 8 bytes per page. With 32 bits, most batches of a 4 GiB VM have a false match | Not built |
| Each settling round compares its pages with all others | Every round reads every file of the VM, and rounds that run at once miss each other's pages | Not built |
| **A search of its own, before the rounds** | Nothing in between. For the moment 72 bytes per new page and 8 per old one | `afc2dcf` |

A search borrows the files a few at a time, copies their fingerprints, and has a worker find the later copies. The VM compares the bytes and moves them to the first copy, with the messages of a round. So clients of 0.3.0 take part.
The duplicates are then garbage, and any division into rounds stores each page once. A search waits until a fixed share of the VM is new, so each fingerprint is read a bounded number of times per page evicted.

It asks for no bitmaps. A query would make the VM give up the references of its clean pages in all segments, and a dead copy is a good target: if it is dense, the page needs no encoding.

## Result

Settled MiB, with blocks and a client of 0.3.0, one run each:

| Content | Budget | 0.3.0 | With the search |
|---|---|--:|--:|
| 16 MiB, 24 times | 2 GiB | 10.4 | 6.7 |
| | 320 MiB | 110.7 | 6.7 |
| Distinct pages | 2 GiB | 148.0 | 148.0 |
| | 320 MiB | 155.6 | 155.6 |

With records and early settling, the repeated content first settled at 13.3 MiB in the small budget, against 7.1. The likely cause is a search that ran beside a round, missed the first copies,
and used up both of its attempts. A requested search now waits up to 4 s for the rounds. The next run gave 7.2 and 7.1 MiB.

## What remains

- During an eviction, and for 2 s after it, equal pages of different batches are stored apart.
- If a searched segment has a dead copy of a page and a later one the live copy, a third copy moves to the dead one, and the page is stored twice.
- A segment whose two searches were both incomplete keeps its duplicates until it is rewritten or `compact` runs.

## When a search runs

A domain that shares pages has an index, so a page is stored once from the start. For an isolated VM, the service keeps no index and no file. It finds equal pages within a
batch at once, and across batches by a search: it borrows the VM's segments, compares their fingerprints, and moves each later copy to the first. That leaves garbage for a round.

| A search runs | If the pages that are new since the last one are |
|---|---|
| 2 s after an eviction has ended | 16 MiB, and an eighth of the VM's evicted pages |
| Before a settling round | 1/64 of them |
| For `coldpool compact` | Any |
