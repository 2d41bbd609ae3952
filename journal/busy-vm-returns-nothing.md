# A VM with heavy direct I/O returns nothing to a reclaim

Found by an independent model tester of the client's fixes. Open, with no attempt and no test yet.

## Symptom

With a budget of 272 MiB, a VM of 256 MiB ran 64 direct transfers of 1 MiB over its RAM. `capacity` accepted 128 MiB more, but such a VM was refused after 20 s, in 3 of 3 runs.
Without the transfers it started in 0.4 s. With 24 it took 3 to 14 s, against 1.5 s on release 0.2.0, which with 64 also refused it in 3 of 4 runs.

## Cause, by reading

The first 4 MiB that the VM spills only fill its pin reserve, so the reclaim gets nothing. Its allowance stays full, faults are therefore not limited, and they bring those pages back.
Limiting faults while a reclaim has a shortfall is untried.
