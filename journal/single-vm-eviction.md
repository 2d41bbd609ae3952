# Eviction of one VM

## Problem

One VM took 6 s to evict 1 GiB of random bytes, and 3 s for a Java guest with 539 MiB. The cores were 84% idle.

The figures here are from one VM and a service with the budget of the `interfaces` row (2.75 GiB), on 8 virtual cores of a
shared host. Builds alternate, and each cell has three runs. The host's speed moved by half within the hour, so compare only
within a table. The guest is from the tuning seed.

## Causes

| Suspect | Finding |
|---|---|
| Batches that end at a chunk boundary | **A cause.** This budget allows 5.75 MiB, which was rounded down to 4 so that a huge page could move whole. The VM then needed 256 segments, and may publish with 204. |
| Compaction | **A cause.** From 168 segments on, it merged them into segments of 5.4 MiB. That decodes, encodes and compares the pages again, and nearly doubled the CPU time. |
| Serial phases | **A cause.** The client copied, waited for the service, and then validated. |
| Tasks of 512 pages | **A cause.** A batch of 4 MiB kept two workers busy. |
| Writes to the memfd | What limits the service now. They hold the inode's lock, and a quarter of the CPU time is spent spinning on it. |
| Fresh memory | The first guess, and wrong. Clearing new pages was 19% of the profile on a new machine, but touching 3 GiB just before the run changed nothing on a used one. |
| zstd and the hex filter on random bytes | About 12% of the CPU time, in parallel. A test for incompressible blocks was not built: 1.6% of the corpus's blocks are, and they take 0.5% of zstd's encoding time. |

## Roofline

The client's control thread must stage, copy, hash, read back, compare and free each page. That takes it 1.0 to 1.8 s per GiB of
random bytes, by the host's load, and 1.0 to 1.5 s for the Java guest, whose pages it also decodes. With free cores and perfect
overlap, this is the time of the eviction.

## Options

The Java guest, with batches still of 4 MiB:

| Variant | Time, s | CPU time, s |
|---|---|---|
| Release 0.1.0 | 3.03, 3.15, 3.19 | 4.0 to 4.2 |
| Compare with the staged pages instead of the request buffer | 3.01, 3.05, 3.09 | 4.0 to 4.1 |
| That, and one task per spare worker | 2.33, 2.65, 2.86 | 4.3 to 4.7 |
| That, and the next batch is published before the last is validated | 1.63, 1.65, 1.81 | 4.4 to 4.8 |

With full batches, and no merge of segments that are full already:

| Variant | Random, s | Its CPU time, s | Java, s |
|---|---|---|---|
| Release 0.1.0 | 5.36, 5.38, 5.46 | 9.6 to 9.7 | 3.06, 3.21, 3.28 |
| One task per spare worker | 2.25, 2.30, 2.45 | 7.1 to 7.6 | 1.56, 1.56, 1.59 |
| That, and writers sleep on a mutex instead of spinning | 2.68, 2.74, 2.77 | 5.7 to 5.9 | 1.50, 1.51, 1.61 |
| The mutex, and tasks of at least 256 pages | 2.76, 2.80, 2.81 | 5.9 to 6.0 | 1.39, 1.39, 1.43 |

The choice is up to eight tasks of at least 256 pages, without the mutex. More workers than that only wait for the inode's lock or
for the client.

| Input | Release 0.1.0, s | **Now, s** |
|---|---|---|
| 1 GiB of random bytes | 5.62, 5.73, 5.79 | 2.55, 2.61, 3.08 |
| Java guest | 3.11, 3.18, 3.38 | 1.47, 1.57, 1.74 |
| 1 GiB of zeros | 0.52, 0.64, 0.65 | 0.57, 0.60, 0.61 |
| Three guests at once | 2.12, 2.27, 2.32 | 1.59, 1.72, 1.72 |

In a quieter half hour, random bytes took 1.34 to 1.69 s against 3.65 to 3.76. The guest costs up to 14% more CPU time than before.

The wrong guess was that a VM's own segments need no merge at all. With batches of 4 MiB, it then stopped at 204 segments, with a fifth of its
pages in RAM. Only those within an eighth of the size limit are now left alone.

## Overlap without a second buffer

A second request buffer would cost 16 MiB of allowance, or halve the batches and double the segments. Instead the client compares
decoded pages with the staged ones, 16 per hold of its lock, so the buffer is free when the answer arrives. The client then asks for a credit, waits up to
2 ms for it, publishes, and only then validates. Protocol 1 allows that order, and release 0.1.0 works on either side.

- Any message other than the credit waits for the commit. A survey would otherwise find the new segment without references.
- A mismatch also aborts the batch behind it, so the retry without matches is the next batch.
- A client that is short of memory does not overlap, because its commit frees what the next batch needs.

## Is it worth evicting incompressible pages?

Not by themselves. The pool holds 1 GiB of random bytes in 1.014 GiB, and each page costs a fault later. They pay only if the domain has a
second copy, as with compressed files of a common image. Nobody knows that when the first copy arrives, and a page that stays in its VM cannot be shared. So they are
still evicted. A host whose guests encrypt their memory gains nothing from the pool.

## What remains

- Copying a batch does not overlap with encoding it. A large VM now [validates on several threads](parallel-eviction.md).
- A VM with more than 168 batches, 2.6 GiB on a large host, still has its segments merged while it evicts. Copying blocks whose pages are
  all live without decoding them would make that cheap for the service.
