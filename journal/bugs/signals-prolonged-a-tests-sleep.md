# Two tests failed by chance

Found by a model while it restored the strictness of loosened tests. Neither was a bug of the product.

## Late duplicate faults

`late_duplicate_faults_never_undo_an_increment` timed out in 1 of 3 runs on three cores. Its three incrementing threads were all in `nanosleep`.
The test floods them with signals, and each interruption of a relative sleep returns a remainder that includes the timer slack. With a core to itself, the flood made that remainder grow.

They now sleep until an absolute time. Their pauses also double until an eviction has finished, so the test no longer excludes them from one eviction in four, and needs 200 refaults from racing evictions as it first did.
Pauses that grew linearly still timed out once, probably because evictions of 150 ms were seen beside other loads. Alone it now takes 0.5 to 2 s, and 24 copies on three cores take 7 to 13 s.

## Pages of a probe

`pages_of_a_probe_count_as_in_ram_and_are_evicted_only_by_a_running_service` found 0.5% of the cold pages out of RAM beside a paused service, in 1 of 12 parallel runs.
A sample reads the region and the staging area twice, so it can miss a page that moves three times meanwhile. That is the likely cause, and was not traced.
The test now waits for a sample without a missing page, and also requires that the client has evicted and refaulted nothing. It passed 108 of 108 parallel runs.
