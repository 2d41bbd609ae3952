# The client's mappings in the program's address holes

Found by an independent model tester of `coldpool run`.

## Symptom

A single-threaded program unmapped two parts of its pooled RAM, and mapped them again with `MAP_FIXED`. Afterwards 64 MiB of another,
unchanged part read as zeros.

## Cause

The second `munmap` split a region, and the split mapped a new page table. The kernel chooses the highest gap that fits, which was the
first hole. `MAP_FIXED` replaced the table with zeros, and zero is `Unpopulated`. Every other mapping of the client could land there too:
staging areas, buffers, and the blocks that `malloc` maps for the chunk table and the spill slots.

## Fix

All of them now go to an eighth of the address space in which the kernel places nothing, from a random start and with
`MAP_FIXED_NOREPLACE`. The preload library's allocator sends blocks from 120 KiB there.

With only the mappings moved, one run in six still aborted. Besides large blocks, the C library maps each thread's stack and heap. It reuses those
of exited threads, so before the first client thread of a single-threaded program, the preload library occupies every gap and runs 28 threads
once. A program with threads of its own cannot rely on a hole anyway.

| Rejected | Why |
|---|---|
| Split the page table without a new mapping | It leaves all other mappings. |
| Keep the hole reserved with `PROT_NONE` | `mincore`, `msync`, `mremap` and `MAP_FIXED_NOREPLACE` would see a mapping where the program has none. |

It costs one `mmap` per large heap block, which `malloc` might have reused, and for a single-threaded program up to 1.8 GiB of address
space. The time was not measured.

## Tests

`address_holes::*`

## A program whose threads have exited

An independent model tester of this fix got a wrong page after one joined thread. `__libc_single_threaded` is never set again, so the client
now counts the threads in `/proc`. Test: `stacks_stay_out_of_a_hole_of_a_program_whose_threads_have_exited`.

The kernel lists a thread for a moment after its join, as a model that read this fix noticed, so threads with `PF_EXITING` do not count.
Test: `heaps_stay_out_of_a_hole_while_a_joined_thread_is_still_listed`. A process without `/proc` starts no client.

## Under `RLIMIT_AS`

The limit left no room to occupy a hole above an eighth of the free address space, so a stack landed in it. No list of gaps can help: a hole
below the lowest mapping looks like free space. Each thread's stack is now a mapping of the client, passed to `pthread_create`, so the 28 threads only prepare heaps.
Under the limit, a single-threaded program gets `M_ARENA_MAX` of 1 instead, and so no further heap. Its later threads then share one lock of `malloc`.
Each thread start costs four more system calls. Test: `stacks_stay_out_of_a_hole_that_is_a_large_part_of_the_address_space_limit`.

The heaps' 1.8 GiB are inaccessible, so `mlockall` populates none of them. They count when an unprivileged `mlockall(MCL_CURRENT)` compares the
whole address space with `RLIMIT_MEMLOCK`. An `RLIMIT_AS` avoids them.
