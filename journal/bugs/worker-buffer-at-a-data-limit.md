# A new worker panics at an exhausted data limit

Found by an independent model tester of the client.

## Symptom

A spilling VM exhausted an `RLIMIT_DATA` of 256 MiB, and then read evicted pages from 16 threads. The client panicked in 28 of 28 runs. The VM aborted in 25,
and ran on without its supervisor thread in 3. With `RUST_BACKTRACE=1` it hung in 5 of 6. Limits of 352 MiB and more passed. An exhausted `vm.max_map_count` gave the same panic.

## Cause

The [address reserve](address-space-limit.md) does not cover the buffers of all workers, and `Loader::new` panics if it cannot map one.
The supervisor's unwinding then joins its live workers before it can abort. The reserve was a single mapping, so it made no room at `vm.max_map_count`.

## Fix

- A decoder that cannot be mapped is an error. A worker then does not start, and the first fault worker does its work. A delivery or relocation that cannot be compared is not applied.
- Only the first fault worker and the first disk worker may draw on the reserve. After a failure, no other worker is tried for a second.
- The reserve consists of 32 mappings. The heap, small buffers and new threads unmap them one by one until they fit.
- Dropping an observed thread during a panic aborts.

Returning the error was not enough. With every decoder refused, a spilling VM waited for memory for good; by reading, it drops clean pages before it spills, and that needs a decoder too.
So buffers draw on the reserve. Then 1 of 24 runs still aborted in a small `malloc`: a new thread had got its stack, but no heap. A thread now starts only with six mappings to spare.

## Cost

31 more mappings per process, and five system calls per start of a thread. At a limit, faults have no readahead and little parallelism.
The reserve stays finite, and an inline `mremap` of pooled memory still aborts if it is used up.

## Tests

In `address_limits`: `spilled_vm_at_its_mapping_limit_reads_its_pages_in_parallel`, `vm_whose_decoders_cannot_be_mapped_reads_its_pages_in_parallel`,
`large_heap_block_is_allocated_and_grows_at_the_mapping_limit` and `panic_of_a_thread_that_observes_a_running_one_aborts`. All four failed before.
