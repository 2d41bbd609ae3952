# What can end the service

## Problem

Three events had ended the service: a [failed log write](bugs/failed-log-write.md), a [failed reload](bugs/failed-reload-left-sockets.md) and a
[damaged fingerprint](bugs/damaged-fingerprint.md). No failed write, failed reload, exhausted descriptor limit, damaged segment or client message may do that.

## Method

A model read the service's `core` and `runtime`, the protocol's messages and statistics, `serve` and the metrics endpoint. For each `expect`, assertion, index,
division, `clamp` and unchecked sum or difference, it looked for the invariant that protects it and for an event that breaks that. The codecs and the parsers
of segments and bases were not read again; they have fuzz targets. An earlier reading, of c2a0c93, had found only the three above.

| Places | What protects them |
|---|---|
| Lookups of a client or its account | Keys are never reused. Its polls, deferred admission and timers end with its session or are looked up with `get` |
| Lookups of a domain | The core never forgets one. The runtime keeps one while it has a listener, a connection or a descriptor to close |
| Lookups of a segment, and of its file in the runtime | A holder or a pin keeps both. A claimed inode number loses its holders when a real segment gets it |
| Lookups of a base copy | A current copy is never removed, and only a copy with a file is closed |
| `Encode` without a request, `Seal` without a writer | A lost descriptor is refused first, and a failed writer stays as an error |
| At most 256 segments in one answer | 236 held ones, and new ones only up to that limit |
| Sums of reported sizes, `clamp` of claims | Each size is cut to the process's address space, and the minimum to the demand. Statistics saturate |
| `returned_bytes`, `segment_reservation_bytes` | Checked against the allowance |
| Bitmaps and page indexes of a round | Cut to the segment's index count |
| The index after damage | It counts each file's entries, and rebuilds its tables if some are missing |
| Calls that open a descriptor, start a thread or write | Each returns its error to a reload, a connection or a batch. Workers are started again every 200 ms |

Reading misses things, so `random_messages_and_faults_do_not_end_the_service` in `kernel/random_faults.rs` checks the result on a real service that is built
with overflow checks. Six clients follow the protocol with arbitrary values, between reloads, restarts, lost ledgers, damaged fingerprints, and lowered
limits on descriptors and file size.

## Result

No further panic was found. 144 seeds ran 4.8 million steps, with 275,402 deliveries and 64,529 relocation messages. The same test ended release 0.2.0 for three of four seeds.

One other way to end the service was found and reproduced: [a memory error in a fingerprint table](bugs/poisoned-fingerprint-table.md).

Two limits remain. A failed heap allocation aborts the service. Sums could wrap if it cannot see its clients in `/proc` and about 32,000 of them each claim 256 TiB;
a release build does not panic on that.
