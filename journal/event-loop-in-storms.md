# The event loop in a storm

## Problem

Storms left 20% to 60% of the cores idle, while 88% of the VMs slept waiting for the service. The suspects were credits, the single sealer, hops through the loop, and ledger writes.

It was the loop's one thread. With 1,000 VMs of 24 MiB it ran for 12.9 s of a storm of 16.9 s, and waited for a core for 2.1 s. The sealer ran for 1.0 s. A VM's batch is 1/64 of its size and at least 250 pages,
so small VMs make the most batches, and most of the loop's cost is per batch.

All figures here are from a shared machine with a load average of 50 to 400, where the loop takes two to four times as long as on a quiet one. Shares of its profile are therefore more telling than times.
Idle time could not be measured there.

## Where its time went

| Cause | Share of the loop | Change | Share afterwards |
|---|--:|---|--:|
| The allocator had one arena, so the loop waited for preempted workers | 11%; 23% once the workers did more | An arena per thread (`d0563de`) | 5% |
| A timer was created, armed and deleted around each `recvmsg` | 6% | One per turn (`9d2a409`) | Under 2% |
| Each report summed the VM's segments | 5% to 13% | A running total (`9d2a409`) | 0 |
| `memfd_create`, reopening the file, the inotify watch, and a wake-up for each part, the sealer and the closer | 12% | The worker that encodes a private segment does all of it, and reports once. Files are closed in groups (`9424e19`) | 2% |
| The table of a batch's fingerprints grew by rehashing, and each reference was hashed | 18%, with 768 pages | Reserved once; the last segment is remembered (`d0563de`) | Not measured with 768 pages |
| Reports, grants, reclaims and their ledger writes | 22% | See below | 28% |
| Sending and receiving | 20% | None | 25% |

Each share is of a different total, from profiles of different builds.

Creating the segments on the workers had a side effect. Each core has its own range of inode numbers, and a round had sorted its sources by those to get the order of eviction.
The same 16 MiB then settled at anything from 5.38 to 5.93 MB. Sources are now sorted by their keys, and ten runs gave one size.

## Headroom went in circles

A count by message showed 3 to 10 reports, 1 to 8 reclaims and 2 to 11 ledger writes per batch. A trace of the planner showed why:

1. After a fill, the claims for expected growth exceed the budget, so every idle VM is cut to what it uses.
2. Its next request needs buffers, so it reports pressure, and is expected to grow by at least 32 MiB.
3. That is taken from the other VMs of the storm, often 256 KiB at a time, and they go to step 2.

A VM whose resident memory is falling now claims only what it is about to use, and a shortfall is covered in steps of 4 MiB (`3fbba30`). The messages were not counted again; the profile with 1,000 VMs, which were really short of memory, shows no gain.

Some publications were refused on a healthy host, which costs a VM 250 ms: 14 to 33 in two storms of 32 VMs. A credit's memory was released and then asked for again, but only half of the free budget
counts as available. A request now keeps what its credit had set aside, and the next run had no refusal.

## Work that can block or take long

- **`/proc`** is read by a thread of its own (`9d2a409`). A connection is not read while its process is inspected, so the core sees the same order of events as before. The loop still reads `/proc`
  at the start, and for the VMs of users that a reload has removed.
- **The index** of a shared scope is changed by a worker (`6361416`), one job per scope, under a lock per shard that is held for one probe. An insertion of 131,072 pages used to stop the loop for about 20 ms.
  Publication remembers a sealed segment's pages until they are indexed, and a file is closed after it has left the index. Lookups stay on the loop: moving them would add a hop to every publication.

## What remains

With 250 pages per batch and records, a batch is about 2 ms of work on a quiet machine, so 32 cores leave the loop 60 µs. That is out of reach for one thread that makes three `sendmsg` and four `recvmsg` calls and handles several reports.

| Next step | Expected gain |
|---|---|
| Batches of at least 4 MiB for small VMs, while their allowance has room | Four times fewer batches |
| The client reports no pressure for its own request buffers | Most of the reports |
| Threads that send and write the ledger, in the order of each client | About a quarter of the loop. Not built: a failed write must stop that client's messages, and `OutputRead` must follow the queue |
| An isolated VM writes its own fast segments | [Built](written-segments.md) |
