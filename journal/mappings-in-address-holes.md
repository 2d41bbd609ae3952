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
once. A program with threads of its own cannot rely on a hole anyway. Under `RLIMIT_AS`, the process is limited to two heaps.

A known issue remains under that limit: a hole that exists at the first advice, and exceeds an eighth of the free address space, may not be occupied.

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
