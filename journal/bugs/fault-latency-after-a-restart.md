# Faults do not wait for a reconnection

An independent model tester measured a p99 of 4.7 to 6.1 ms at 20,000 faults/s on 10 cores, in the 3 s after a restart of the service, and asked whether
faults wait for the work of reconnecting.

By reading, they do not. A reconnecting client holds the lock only to list its at most 236 segments, and sends them after releasing it.

A trace agrees. 60 VMs with 2.9 GiB evicted took about 2,700 faults/s on three cores, in a release build, on a machine that other loads shared.
`perf record` logged each context switch, wake-up and futex call on those cores. The figures are for 3 s each, in four alternating runs:

| | Service dead | Service restarting |
|---|---|---|
| p99, ms | 0.98, 0.72, 0.59, 0.66 | 1.18, 0.92, 0.79, 0.85 |
| p99.9, ms | 2.1, 1.6, 1.7, 1.2 | 4.7, 2.4, 2.9, 2.4 |
| Sleeps of a fault worker on a lock that the control thread released | 1, 0, 0, 1 | 24, 20, 16, 19 |
| Those over 2 ms | 0 | 6, 5, 1, 0 |
| Most CPU time that the control thread used during one, ms | 0.03 | 0.1 |
| Waits of a guest thread for a core, over 2 ms | 74, 42, 92, 28 | 166, 183, 404, 306 |
| CPU time of the control threads, s | 0.15 to 0.16 | 0.4, 0.5, 1.6, 1.3 |

At most 3 in 1,000 faults met the lock, and its holder then had no more than 0.1 ms of work left, so the long waits were for a holder without a core. They are too few to move the p99.
The guests themselves wait for a core far more often, mostly behind the control threads. Running the service under `SCHED_IDLE` left the p99 at 0.72 to 0.98 ms.
Four more runs had a p99 of up to 1.6 ms, and a p99.9 of up to 11.5 ms. The tester's larger load, and its p99, were not reproduced.

So the delay is a competition for cores, and a matter of tuning. The README lists it among the known issues. It has no test, which would have to assert a speed.
