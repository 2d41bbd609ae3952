# A VM with heavy direct I/O returned nothing to a reclaim

## How it showed

An independent model tester of the client's fixes ran 64 direct transfers of 1 MiB over the RAM of a VM of 256 MiB, in a budget of 272 MiB. `capacity` accepted 128 MiB more,
but such a VM was refused after 20 s, in 3 of 3 runs. Without the transfers it started in 0.4 s. Release 0.2.0 also refused it in 3 of 4 runs.

## Cause

The guess was that the VM's full allowance left its faults unlimited. A trace showed that the allowance was 12 MiB below the demand, and two other causes:

- The transfers saturated the spill disk and the cores, so one write of 32 pages took about 200 ms. The guest touched most of those pages meanwhile, and they stayed in RAM.
- Faults were credited with half of each batch all the same, and so brought back what other batches had freed.

The spilled memory stayed near 1 MiB. The first 4 MiB only fill the pin reserve, so the reclaim got nothing.

## Fix

Only the pages that have left RAM count. Once a reclaim has spent 500 ms on writes of which the guest took back more than half, the client stages a quarter of the VM,
and defers faults on staged pages for 500 ms or until the reclaim ends. The guest's threads stop there, the disk becomes free, and the writes succeed.

The tester's second VM now starts after 2.4 to 3.1 s, in 3 of 3 runs.

## Cost

Such a guest can stall for 500 ms at a time, and for at most half of a reclaim's duration.

## Tests

`guest_that_undoes_the_writes_of_a_reclaim_is_throttled_until_its_end` and `futile_write_gives_faults_no_memory_beyond_the_allowance`.
