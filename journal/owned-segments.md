# Segments in the VM's own allowance

## Problem

Without spill space, every allowance is its VM's full size, and at `ff33910` segments had to fit in what the allowances left of the budget. Guests
that filled 88% of it evicted 19% of their cold memory. Real use was far below the budget, but nobody could promise that it would stay there:
a VM that wakes up with the service dead holds all of its pages, and each segment until its last page has returned.

## Design

An isolated VM is the only holder of its segments, so it can end that overlap itself. Let R be its resident and spilled bytes, and let
segment i have size S(i) and stand for L(i) bytes of pages. R + sum L never exceeds the VM's size. So if R + sum S does, some segment has S > L.
Restoring its pages takes L < S for a moment, and then lowers the total. The VM therefore needs its size plus one segment, whatever the order of its faults.

| Choice | Alternative | Why |
|---|---|---|
| Keep room for the largest segment that is held | Always keep the limit of 1/64 | Segments of incompressible pages are slightly larger than their pages. Without slack, a large VM of such pages would restore nearly all of them |
| Free a segment only near the full size, or under pressure | Free every segment with S > L at once | Each incompressible segment qualifies, and would be evicted and restored once per threshold |
| Reserve the worst-case segment when publishing | Check only when it arrives | Waiting faults take every free byte, so under pressure each segment would be refused |
| The control thread frees segments | The fault that lacks room does | It starts half a buffer limit ahead of need, and a fault would wait for a whole segment |

The alternatives were rejected by these arguments, not built.

A service that stops between a segment and its references must not hold that room. A fault that waits for it makes the client close the segment,
and the late references then count as a mismatch.

The buffer limit fell from 1/16 of the VM to 1/32, so that a request and its segment are 1/64 each. VMs of 768 MiB and more are at the cap of 24 MiB either way.

## Incompressible pages

An `evict` of 92 MiB of random bytes on an empty host failed in half of the attempts with "the service's segments do not match", or left one segment's pages resident.
Such segments are 0.7% larger than their pages, so the headroom stays tight throughout. There were two causes:

- Between its delivery and its commit, a batch counted both as pages and as a segment, which made the client free an earlier segment. No release now begins in that interval.
  This was the first guess, read from the source, and fixing it alone left 5 failures in 18.
- A request reserved its segment, but not the growth of the largest segment, which the headroom also holds. The client then declined its own segment, and again on the retry.
  Requests are now sized for both.

## Result

[The benchmarks](../docs/benchmarks.md#memory-pressure) have the figures. Three guests of 300 MiB under a budget of 1 GiB, the case above, now evict 890 of 900 MiB.

## Segments and the RSS

A VM that holds 1 GiB of incompressible pages in segments has an RSS of 9 MiB, and `coldpool status` shows 1 GiB stored and nothing saved. `oom_badness` in `mm/oom_kill.c` adds
`get_mm_rss`, swap entries and page tables, so neither `ps` nor the OOM killer sees a file that a process only holds open. Mapping the segments would count a shared one
in every holder, and [costs page tables](segments.md). Keeping such pages resident would need the same memory, and would compress them again after every threshold.
