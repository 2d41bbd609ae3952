# A move back to a spill disk needs its space twice

Found by an independent model tester of the service's fixes. Open, with no attempt and no test yet.

Two VMs with 70 MiB reserved each moved to a second disk, and could not move back while the first had 81 MiB free and a floor of 23. That repeated in 4 of 4 runs. With the second disk frozen, they waited for memory.

`replace_file` limits the earlier file's length to the free space, without counting the blocks that it already has. Keeping the allocated size with each replaced file is untried.
