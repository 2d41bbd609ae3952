# The benchmark of a repeated request

A tenant notices the pool when an idle VM gets a request. `coldpool-sim wake-up` (`7004bda`) measures that; [the manual](../docs/benchmarks.md#a-repeated-request) has its method.

A tenth of each request is new, and the order changes every time. With an identical request, replaying the previous faults in order would look perfect. Each page is checksummed, because
a single load per page would make plain memory so fast that no restore could approach it. Growth is measured a second after the request, since prefetching can go on after it.

## Release 0.3.0

`wake-up --vm-sizes 256MiB,1GiB --wake-ups 5`, with real pages and huge pages, on 4 cores of AMD EPYC with Linux 7.3. Steal time was under 0.1%, but **other jobs kept these cores about 90% busy**.
So these are the times of nearly saturated cores, from one run. Measure both releases alternately on idle cores before comparing them. A second run on the same busy cores was stopped after 200 s, without a result.

| VM | Run, pages | Interface | Plain, ms | First, ms | Later, ms | Later / plain | Growth / touched: first, largest later |
|--:|--:|---|--:|--:|--:|--:|--:|
| 256 MiB | 4 | `run` | 8.3 | 667 | 293 | 35 | 4.7, 3.8 |
| | | C | 9.9 | 336 | 520 | 53 | 2.7, 5.3 |
| | 256 | `run` | 10.2 | 203 | 217 | 21 | 1.7, 1.8 |
| | | C | 8.1 | 194 | 140 | 17 | 1.8, 1.8 |
| 1 GiB | 4 | `run` | 38.9 | 2,631 | 1,187 | 31 | 5.7, 3.1 |
| | | C | 36.8 | 1,768 | 1,461 | 40 | 7.4, 7.5 |
| | 256 | `run` | 37.2 | 436 | 636 | 17 | 1.7, 1.8 |
| | | C | 34.8 | 534 | 644 | 19 | 1.7, 1.7 |

Short runs bring back 3 to 7.5 times what they touch, and long ones 1.7 to 1.8 times. The differences between the interfaces, and between the first and later requests, are within this run's noise.

Plain memory takes 1.2 to 1.6 µs per page here. A request within twice that needs a page restored about every 3 µs, so only decoding on several cores ahead of the vCPU can reach it.
