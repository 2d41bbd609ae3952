# Memory beyond 1,024 separate ranges stays unpooled

## Symptom

A model found it while it [merged the pieces that small changes leave](small-changes-reached-the-region-limit.md). Under `run`, ranges that do not touch or differ in their properties cannot merge.
Beyond 1,024 of them the rest is unpooled: charged, but not limited. `status` names the limit. Open.

## Cause

Each such range is a region, and a client has at most 1,024.

## Attempt

With a limit of 16,384, the test's 1,041 ranges were pooled. A program then advised separate ranges of 16 KiB, in a development build:

| Ranges | Time until all were pooled | Cost |
|--:|---|---|
| 1,000 | 58 s, all on the CPU | 3,144 mappings and 5.8 MiB of page tables |
| 4,000 | Not finished after 8 minutes, with about 2,600 pooled | 16 MiB of page tables by then |

Each registration reads `smaps`, which grows with every region, so the time is quadratic. Each region also has a staging area and a table of its own, which take mappings and page tables,
whereas the demand counts only bytes. A higher limit thus replaces charged memory with uncharged memory, and ends at `vm.max_map_count` instead. The attempt was undone.

## Tests

`known_issue_memory_beyond_1024_ranges_stays_unpooled` in `tests/run/other_callers.rs`.
