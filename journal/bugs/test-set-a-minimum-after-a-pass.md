# A test set a resident minimum too late

Repeated full runs of the developers saw `pages_that_were_only_read_are_evicted_down_to_the_minimum_and_no_further` end below its 8 MiB.
It failed in 6 of 150 runs with 30 copies on five cores. The first guess was that the eviction overshot.

A trace showed that the VM was below 8 MiB before the command. The test read all pages in order and only then set the minimum,
and the client evicts pages behind such a pass. The test now sets the minimum before it reads, so the pass must keep it too. The assertion is unchanged.
