# Journal

Each entry records one design decision: the problem, every option with its numbers, and what failed. An entry describes the code of its time;
[the manual](../README.md#documentation) describes the present. **Replaced** marks a decision that a later entry changed.
[`bugs/`](bugs) has one entry for each bug, with its symptom, cause, fix and test.

## System

| Entry | Outcome |
|---|---|
| [One service per host, outside the fault path](one-service-per-host.md) | One service per host, which owns nothing that a VM needs; hosts exchange no messages |
| [Isolated VMs](isolated-vms.md) | By default each VM is a trust domain of its own |
| [What `8G` means](size-units.md) | `8G`, `8GB` and `8GiB` are all binary |
| [Sizing for the peak](peak-sizing.md) | The peak is the time of the most RAM per byte of guest memory, and outlasts a restart |
| [Metrics per VM](metrics-per-vm.md) | Nine series per VM, and the rest on request |

## Where the time goes

| Entry | Outcome |
|---|---|
| [Where the time goes](where-the-time-goes.md) | The main job at full size, phase by phase and beside its limits, after each big change |
| [The baseline](baseline.md) | The first working version and releases 0.1 to 0.3, on every benchmark |
| [The benchmark of a day](day-benchmark.md) | Seeded days on real processes, beside an oracle; at the peak, release 0.3.0 saves 0.31 of what the oracle does |
| [The benchmark of a repeated request](wake-up-benchmark.md) | Release 0.3.0 brings back up to 7.5 times what a request touches |
| [The benchmark of many VMs](many-vms-benchmark.md) | Release 0.3.0 adds 8 tasks to an idle VM, and 20 to a starting one |
| [The tasks that the pool adds to a VM](threads-of-a-vm.md) | Five for an idle VM and eight for a starting one |
| [Running guests](running-guests.md) | What real guests saved over time in release 0.2. Its idle rules are **replaced** by [the reclaim policy](reclaim-policy.md) |
| [Storm throughput](storm-throughput.md) | Where a storm's CPU time went with format 1; request buffers are reused |
| [Eviction of one VM](single-vm-eviction.md) | Why one VM's eviction left the cores idle |
| [Evicting and restoring one large VM on several threads](parallel-eviction.md) | The bulk workers, what they cost, and what still limits one VM |
| [An isolated VM writes its own fast segments](written-segments.md) | The service leaves the storm. What each change gained, and what limits a storm and one large VM |
| [Fault latency: the handler and the block size](fault-latency.md) | A fault cost the userfaultfd round trip and one block. Blocks are **replaced** by [records](page-records.md) |

## Client: eviction and faults

| Entry | Outcome |
|---|---|
| [Staging by `UFFDIO_MOVE`](staging-by-move.md) | A page leaves its region by `UFFDIO_MOVE`, since write protection loses device writes |
| [Direct I/O that `UFFDIO_MOVE` cannot see](direct-io.md) | A VM whose direct I/O does not pin pages evicts nothing |
| [What one fault costs the client](fault-cost.md) | Cold caches, not system calls. Bursts, LTO and rarer reports save an eighth; shards gain nothing yet |
| [The client's modules and shards](client-modules.md) | Modules without import cycles, a core without I/O, and a check of the real locks. Several shards are optional |
| [Parallel faults](parallel-faults.md) | Plan under the lock, load without it, and map only pages whose state is unchanged. Its `Pager` is **replaced** by [modules](client-modules.md) |
| [Yielding to faults](yielding-to-faults.md) | Background work yields its core to faults |
| [Prefetching](prefetching.md) | A fault restores the run that sampled runs predict, and a repeated wake-up its working set |
| [Readahead](readahead.md) | Sequential faults start readahead. **Replaced** by [prefetching](prefetching.md) |
| [The first touch of a huge page](first-touch-of-huge-pages.md) | The kernel populates the chunk in a short bypass, since the collapses of all VMs take turns |
| [Wake-up prefetching](wake-up-prefetching.md) | A burst of clustered faults prefetches the window around each. **Replaced** by [prefetching](prefetching.md) |
| [Kept references](kept-references.md) | A page that returns for a read keeps its stored copy, and leaves again by a comparison |
| [Mapped zero pages](zero-pages.md) | The shared zero page is charged while it is mapped, and unmapped again soon |
| [Behaving like plain memory during registration and release](plain-memory-semantics.md) | A region behaves like plain memory during its registration and release |
| [A balloon's discards](balloon-discards.md) | In QEMU the discarding thread drops pages itself, and stages ahead of a run |
| [Faults during a balloon's `madvise`](mmap-lock.md) | Why faults slow down during a balloon's `madvise` |
| [Kernel bugs on the normal path](kernel-bugs.md) | Which kernel bugs the client can reach, and what it declines or avoids for each |
| [Vendor kernels](vendor-kernels.md) | A table of each vendor's first fixed build decides, not the upstream version |
| [Seccomp allowlists](seccomp-allowlists.md) | A delegate thread runs the library in Firecracker and Cloud Hypervisor, whose RAM is recognized by its KVM slots |
| [Pooling shared RAM](deferred-sharing.md) | Private memory stands in for a memfd until its first export; which of those calls can fail |

## Client: finding cold pages and room

| Entry | Outcome |
|---|---|
| [One reclaim policy](reclaim-policy.md) | Per-page history and one stall objective, with the gain of each rule in simulation |
| [The saving at the peak](peak-saving.md) | Where the bytes of a day go. A VM within its objective saves what the oracle does; for the others, the cost of a fault decides |
| [Finding cold pages](idle-detection.md) | Staging is the probe for idleness. The tracker of 0.3.0 is **replaced** by [the reclaim policy](reclaim-policy.md) |
| [A full host](full-host.md) | One order of reclaim. Records go to disk in place of pages that would return, which ends the collapse after a wake-up |
| [Memory pressure](memory-pressure.md) | A VM at its allowance compresses before it spills. Its choice of victims is **replaced** by [one order of reclaim](full-host.md) and [equal shares](fairness.md) |
| [Segments in the VM's own allowance](owned-segments.md) | An isolated VM's segments count against its allowance, and it can free each one alone |
| [Records on disk](disk-tier.md) | Records share spill slots with those that they refer to, so a fault reads one slot and garbage needs no reservation |
| [Spill space that cannot be used](unusable-spill-space.md) | Spill space covers memory only while it is usable |

## Format and codecs

| Entry | Outcome |
|---|---|
| [The segment as the shared object](segments.md) | The shared object is a sealed memfd of many pages. Its blocks are **replaced** by [records](page-records.md) |
| [One record per page](page-records.md) | Format 2: a fast and a dense tier, and compaction that copies records. Settled pools are 1% to 8% smaller, and fresh ones 40% to 60% larger |
| [Block encoding](block-encoding.md) | Format 1: reversible filters ran before zstd. **Replaced** by [the dense codec](dense-codec.md) |
| [Block size: ratio against decoding time](block-size.md) | Format 1: blocks of at most 8 pages traded ratio for decoding time. **Replaced** by [records](page-records.md) |
| [Similar pages](similar-pages.md) | Format 1: sketches grouped similar pages into one block. **Replaced** by [the dense codec](dense-codec.md) |
| [The dense codec](dense-codec.md) | One page against up to three similar pages, with pre-trained tables instead of zstd |
| [The CPU time of eviction and settling](encoding-time.md) | Format 1: the CPU time of the first pass and of settling. **Replaced** by [the tiers of format 2](page-records.md) |
| [Public bases](public-bases.md) | Isolated VMs refer to the pages of public images. Its deltas are **replaced** by [the dense codec](dense-codec.md) |
| [The life cycle of a base](base-life-cycle.md) | A base is charged once, and stays for as long as a segment needs it |

## Service

| Entry | Outcome |
|---|---|
| [A service core without I/O](service-core.md) | The core takes events and the time, and returns actions |
| [Keeping the budget while the service is dead](budget-escrow.md) | Headroom is handed out as allowances, so the budget holds with the service dead |
| [One faulty client](faulty-clients.md) | A client that stalls, floods or lies cannot stop another domain |
| [One protocol from release 0.3.0 on](protocol-baseline.md) | Older clients are refused, and stay charged at their full size |
| [Who gives up memory on a full host](fairness.md) | A VM within its equal share gives up no resident page for one beyond it |
| [The index at a terabyte](index-table.md) | The fingerprint index has its own table of 32-bit locations |
| [When and what to compact](compaction-policy.md) | Segments are rewritten by their share of garbage. Its single queue is **replaced** by [two lanes](compaction-lanes.md) |
| [Two lanes of compaction](compaction-lanes.md) | Settling has its own queue, borrows unused headroom, and yields to evictions |
| [Compaction under churn and on a full host](churn-compaction.md) | Settling and garbage follow the idle threshold, each published page pays for one encoding, and a full host extends the reserve |
| [Equal pages of an isolated VM](equal-pages.md) | A search before the rounds finds them, without an index |
| [The event loop in a storm](event-loop-in-storms.md) | The loop's cost per batch left the cores idle; what was moved off it, and what remains |
| [The speed of compaction](compaction-speed.md) | What limited a round of blocks on an idle host |
| [Compaction measured at `ff33910`](compaction-measurements.md) | Compaction of release 0.1 under garbage, churn and descriptor pressure |

## Unmodified programs

| Entry | Outcome |
|---|---|
| [Attaching unmodified programs](interposing-mapping-changes.md) | The preload library releases a region before its mapping changes |
| [Finding the preload library](embedding-the-preload-library.md) | The program embeds the library, so every way of installing it has one |
| [Calls that pin memory and cannot wait](pinned-memory.md) | Memory returns before a call that pins it and cannot wait for a fault |
| [Interposed calls and a hung service](waiting-for-the-service.md) | How long an interposed call waits for a hung service |
| [Reconnecting after chroot](reconnecting-after-chroot.md) | The client keeps a descriptor of its socket's directory |

## Testing

| Entry | Outcome |
|---|---|
| [KVM guests in an emulated host](emulated-host.md) | KVM guests run in an emulated AMD host |
| [An independent check of the promises](independent-check.md) | A second load and checker, which share no code with the fault harness; and the tests that became weaker after 0.3.0 |
| [Tests that changed with records on disk and the new prefetching](changed-tests.md) | Which became weaker, which were restored, and which planted bugs are caught |
| [Do the regression tests fail with the first release?](regression-tests.md) | Whether the regression tests fail with the first release |
| [What can end the service](service-panic-review.md) | An audit of what can end the service |
