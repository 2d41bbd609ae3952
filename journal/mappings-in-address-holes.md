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

| Rejected | Why |
|---|---|
| Split the page table without a new mapping | It leaves all other mappings. |
| Keep the hole reserved with `PROT_NONE` | `mincore`, `msync`, `mremap` and `MAP_FIXED_NOREPLACE` would see a mapping where the program has none. |

It costs one `mmap` per large heap block, which `malloc` might have reused. That was not measured.

## Test

`address_holes::evicted_pages_survive_map_fixed_into_holes_of_their_range`
