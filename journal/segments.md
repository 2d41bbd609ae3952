# The segment as the shared object

## Problem

A VM must hold a handle to each of its evicted pages that works with the service dead, that nobody can alter, and that is never
reclaimed while any of thousands of holders still has it. A sealed memfd is such a handle: the kernel counts its references and refuses
writes. The question is how much one memfd should contain.

A host has about 460 GiB of cold memory, which is 120 million pages. The hard descriptor limit on the test machine is 20,000, and a
VMM often runs under a soft limit of 1,024.

Kernel figures here come from probes on Linux 7.3 in a 32-core VM, and ratios from a study of 18 Debian guests. Both preceded the code.

## Options

| Option | Verdict |
|---|---|
| One memfd per page | It saves nothing: a memfd takes at least one page, and about 2 KiB of slab besides. It also needs 6,000 times the descriptor limit. |
| One writable arena per domain, with reference counts in the service | It needs no compaction and one descriptor. But it cannot be sealed, and a restarted or mistaken service could reuse a slot that a paused VM still references. |
| One file per VM | Nothing is shared: 2.77 instead of 5.41. |
| One sealed memfd of many compressed pages, with references to single pages | Chosen. Deduplication is per page, and the pin is per file. |

The pin settles the race between releases and publications by construction: no action of the service can free a file that another process
has open. The service's lists of holders only guide accounting and compaction, so an error in them costs memory, never a page.

All four seals are required. With `WRITE` alone, a holder can zero the content by shrinking and growing the file. `FUTURE_WRITE` leaves existing
mappings writable. Seals do not stop a mapped read from allocating a hole, so segments have none.

## Inside a segment

A fault decodes one block, so the block size trades ratio against latency. After deduplication, with zstd level 1:

| Block | Ratio | Decode |
|---|---|---|
| 4 KiB | 4.95 | 9 µs |
| 16 KiB | 5.41 | 24 µs |
| 64 KiB | 5.55 | 69 µs |

A trained dictionary was expected to close the gap for single pages. At level 3 it reached 5.07, and it would be one more object to pin.
Segments use 32 KiB blocks at first and 64 KiB once settled; [block-encoding.md](block-encoding.md) has that study.

Each block owns a fixed number of page indexes, so a client finds a table entry by division and keeps only the 64-byte header in memory.
Fingerprints are stored in the segment, at 8 bytes per page. A restarted service rebuilds its index from them without decoding, and the
index needs no copy of them.

## Reading a block

| Random read | 1 KiB | 4 KiB | 16 KiB |
|---|---|---|---|
| `pread` | 1.4 µs | 1.8 µs | 4.4 µs |
| `mmap`, first touch | 5.1 µs | 6.8 µs | 10.9 µs |
| `mmap`, again | 0.3 µs | 0.8 µs | 2.4 µs |

A mapping looks like the natural way to read shared memory, but a VM rarely reads a block twice, so it would pay the first-touch price.
Scattered mapped reads also cost 2 MiB of page tables per GiB in every holder, and fault-around made 8 MiB of reads appear as 525 MiB of RSS.
Clients use `pread`, which also fails with an errno instead of a signal.

## Costs

- One live page keeps a whole segment, so the service must rewrite sparse segments, and a paused VM holds on to its old ones.
- One segment per 16 MiB request would be 29,000 per host. So requests that overlap in time share a segment, compaction merges small ones, and a
  client holds at most 236. At that limit the service stores a duplicate instead of sending another descriptor.
- A holder can read every page of a segment, including other VMs' pages. That is why sharing ends at the trust domain.
- The memory is charged to the cgroup of the service that wrote it, even after that service has exited.
