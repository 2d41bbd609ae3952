# Kept references

## Problem

Most refaults are reads, and each dropped its reference. The page was compressed again later, its old copy became garbage for compaction, and
under pressure it went to the disk. A migration, which reads everything once, brought a whole cold guest back into RAM.

## Design

A page that comes back for a read is `Kept`: resident, with its segment location and checksum, or its fill pattern, in the same 8 bytes of state.
Evicting it again stages it, loads the copy as a restore would, and compares the bytes under the lock. The comparison and the state change share one
hold of the lock, so they need no ticket. A copy that differs or fails to decode is dropped, since the page in RAM is the right one.

| Question | Options | Choice |
|---|---|---|
| Was the page written? | Write protection needs another userfaultfd mode, and misses DMA. The 32-bit checksum would accept one write in four billion | Compare the bytes. It costs a second decode |
| Which faults keep the copy? | Only reads was the first plan. But `async_pf_execute` in `virt/kvm/async_pf.c` always passes `FOLL_WRITE`, so a KVM guest's reads arrive as writes | Also writes from a thread that is not the process's own, which `UFFD_FEATURE_THREAD_ID` shows |
| When is the copy dropped? | Only when a probe finds the page hot: fine probes are too rare, and a write after a read leaves a dead copy that nothing sees | Also after eight thresholds in RAM, and when a survey asks for the segment's live pages |
| What is a VMM's pass? | Thread names differ between VMMs, and need `debug-threads` in QEMU | One sequence of reads over 1/32 of the stored pages. KVM's asynchronous faults never count |

## The read-only pass

Readahead workers evict the pages behind such a reader before they map more in front of it. Migrating a cold 2 GiB guest with 768 MiB of data now
takes the source from 300 to 323 MiB of host memory, against 957 MiB without the pool. It took 6.8 s against 4.0 s, in one run on a busy machine.

Three things failed on the way.

- **Priority was not enough.** On a loaded machine the fault workers, at nice -20, fed the reader page by page while the readahead workers had no core, and 114 of
  256 MiB came back. A reader whose backlog exceeds the trigger now waits a millisecond at every fault.
- **Parallel readers looked like passes.** Sixteen threads of one guest each had their pages evicted behind them, at 238 MiB/s in all. A sequence now counts only if it is
  twice as long as all concurrent ones together.
- **A guest that scans its memory again and again would thrash.** The third pass at intervals below the idle threshold stays in RAM.

## Limits

A spilled page keeps no copy, so a pass brings it back like any other fault. A pass also evicts kept pages that the guest itself had read shortly before.

## When a page keeps its reference

A page that comes back for a read keeps its reference unless it proves hot or stays long. Evicting it again is a comparison, which needs neither the
service nor a disk. That is how a migration or a dump passes over a cold guest without bringing it back into RAM, and a guest's own scan once it has taken more than the VM has left.
Memory stays once the same thread passes over it a third time within the idle threshold, or the main thread or ever new threads a 17th.

Reading untouched memory maps the shared zero page, which stays mapped and charged for a second.
