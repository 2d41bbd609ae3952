# The tasks that the pool adds to a VM

## Problem

A host's limit on pids bounds its VMs. Under `coldpool run`, release 0.3.0 added 8 tasks to an idle VM, or 9 with a spill directory, and up to 29 to a starting one
([the benchmark](many-vms-benchmark.md)). The target was 5 and 8.

## What each change saves

| Change | Idle | Starting |
|---|--:|--:|
| The exit helper polls all of its clients in one thread, and starts another only for a client that has died | 1 | 1 |
| The keeper watches the supervisor and ends spinning moves, which the guard thread did | 1 | 1 |
| The registration thread exits after 1 s without work. The supervisor starts it again, because a signal handler cannot | 1 | |
| The spill thread exits after 1 s without a task or a deadline | 1 | |
| A single-threaded program prepares 7 heaps of the C library instead of 28, and workers no longer call `malloc` to get one | | 21 |

That leaves the exit helper, the keeper, the supervisor, the control thread and one fault worker. Workers that follow a VM's load come on top, also while it starts.
`many-vms --vm-count 300`, on 4 loaded cores, counted 5 and 6 (8 in another run, whose polling caught the heaps' threads), and the VMs rejoined a restarted service in 0.3 s. 3,000 VMs were not run.

| Rejected | Why |
|---|---|
| The keeper starts the workers | They would inherit its descriptor table |
| The control thread starts them | A fault on a spilled page would wait for a batch |
| Keep the spill thread while the allowance is below the VM's size | That is every idle VM of an overcommitted host |
| `M_ARENA_MAX` of 1 instead of prepared heaps | The program's later threads would share one lock of `malloc` |

## What it costs

- The keeper has no standard error. After the supervisor's death it wakes a fault worker to print the cause, and aborts 1 s later itself. On a kernel whose moves
  cannot spin it checks only every 5 s.
- At a limit on tasks, the supervisor runs the spill tasks itself, since the allowance relies on them. It then starts no thread while a call on the disk hangs.
  The first version also waited for the spill deadline there. Each fault on a spilled page waits for the supervisor's failed attempt to start a disk worker,
  so the guest read about 30 pages per second.
- At that limit, memory that the program advises later stays unpooled, and charged, until the registration thread can start.
