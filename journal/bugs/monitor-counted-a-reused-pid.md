# The harness's monitor counts a process that has reused a pid

## Symptom

A full-size run of `crash-points` on a host with a load of 200 failed at the eleventh `close`: "processes use 207937536 bytes and memfds 60620800,
but the budget is 134217728". A `round --base` ran beside it.

## Cause

The first guess was a VM that the restarted service did not know. But the service dies at that point before it admits the new VM, and the scenario ends that VM.
The monitor kept its pid, and counted whichever process or thread got that pid next.

The failed run did not name its processes, and two reruns passed. The evidence:

- The scenario's service holds at most 4 MiB of memfds (sampled on 45 hosts). The 58 MiB match a VM of the round: a base of 52 MiB, and segments.
- The monitor samples every 2 ms and keeps the first violation, so growth would have been reported just above the budget, not at twice it.
- The host's 32,768 pids wrapped about every 30 s. One run that logged reused pids found several, one of them a `coldpool` process with 79 MiB and 54 MiB of memfds.

## Fix

The monitor records the start time of each VM and of the service, and skips a process with another. That covers every scenario. No limit, workload or seed changed.
A pass reads one more file per process.

## Test

`monitor_counts_a_watched_vm_but_not_a_later_process_with_its_pid` reuses a pid in its own pid namespace. It also checks that a watched VM above the budget is still reported.
