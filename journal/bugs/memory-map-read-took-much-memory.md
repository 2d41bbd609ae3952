# Reading the memory map took 150 MiB

Found by an independent model tester of the clients.

## Symptom

In a program with 60,000 mappings, each registration or `MADV_HUGEPAGE` raised the peak of its memory by 154 MiB that nothing charged.
Within two mappings of `vm.max_map_count`, the allocation failed and the program aborted.

## Cause

The client read all of `/proc/self/smaps`, and parsed every entry into a hash map. Those allocations also used up the address reserve that is meant for faults.

## Fix

It parses one entry at a time, and stops behind the range of interest. What remains is 16 bytes for each mapping of that range. The fix costs nothing.

## Test

`address_limits::reading_a_memory_map_of_many_mappings_takes_little_memory`
