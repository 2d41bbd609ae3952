# A snapshot published pages that it had only read

## How it showed

`savevm_brings_back_at_most_a_tenth_and_publishes_nothing` found 4,096 published bytes in one of four runs of `.ci/run` on a loaded machine.
An independent model tester reported it.

## Cause

The first guesses were a page that QEMU writes while it saves a device, and a kept page that the kernel refuses to move.
Twelve runs on three saturated cores, which logged every dropped copy, showed no failed move. They showed 1,950 copies that a fault had dropped during the pass.

`savevm` tests a page for zeros, queues its address, and reads it again when it flushes the queue. By then the eviction behind the pass may have
staged the page for its comparison. A touch of a staged page counted as proof that it is hot, so the page lost its copy. It then stayed in RAM until
the service took it again.

All twelve runs passed, presumably because the service found the pages in its index and wrote nothing. The failure itself was not reproduced.
It would need a page whose segment has no other reference left, such as the small segment of the pages that the guest writes between two snapshots.

## Fix

During a read-only pass, a touch of a staged page leaves its copy alone. Compaction already made the same exception.

## Cost

For one idle threshold after a pass, a hot page keeps its copy until its chunk's copies expire.

## Test

`page_that_a_pass_reads_again_during_its_comparison_keeps_its_copy` runs without a service, so no index hides the loss. The QEMU test is unchanged.
