# Faults do not wait for a reconnection

An independent model tester measured a p99 of 4.7 to 6.1 ms at 20,000 faults/s on 10 cores, in the 3 s after a restart of the service, and asked whether
faults wait for the work of reconnecting.

By reading, they do not. A reconnecting client holds the lock only to list its at most 236 segments, and the control thread does everything else.

A measurement agrees. 40 VMs with 3.75 GiB evicted took 4,000 faults/s on three cores, in a release build, on a machine that other loads shared.
Each figure is the p99 of 3 s, in ms, and the rows alternated:

| Service | Runs |
|---|---|
| Dead | 0.79, 0.79, 1.44, 0.72, 0.79, 0.79, 0.79, 0.92 |
| Restarting on a core of its own | 0.92, 1.97, 0.72, 0.85 |
| Restarting on the VMs' cores | 0.79, 0.66, 0.85, 1.57 |

The restart took about 0.25 s of CPU time, and its effect is within the noise. The tester's larger load was not repeated. Its likely cause is the rebuilding of the
index, which competes for the same cores. That is a matter of tuning, and stays a known issue.
