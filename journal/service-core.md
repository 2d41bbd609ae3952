# A service core without I/O

Release 0.1.0's `Service` had 28 fields and 150 methods in 19 files, five of which wrote allowances. A race could be tested only with
real processes. Status, quotas and each connection scanned all clients, and 3,000 VMs took 5.7 s to reconnect.

`Core` (`4db473a`) takes events and the time, and returns actions. Only `budget` changes an allowance; other modules hold a `Charge` for
what they use. The ledger records of an event are written before its messages, in one function. The release recomputed a fair division over
all clients. Now each client contributes to running totals and ordered queues, and one step moves memory between the ends of two queues.

## The cost

The rebuild was expected to make the service smaller, and did not. Lines of `crates/coldpool-service/src`, before public bases:

| Commit | Lines | Without unit tests | Named constants |
|---|--:|--:|--:|
| `ff33910` | 6,723 | 6,364 | 89 |
| `23525fb` | 9,415 | 9,129 | 78 |

An effect now takes an action, a result event and a key, where it took one call. The same change added owned segments, `capacity`,
two kinds of reclaim and the handling of a hung disk. No second, smaller design was built.

## The model check

`tests/budget_model` runs the real `Budget` and `AllowanceController` with one isolated and one sharing VM. A single search with every
failure once did not end in 90 s, and is split into six of 10,000 to 450,000 states. Each must reach a state in which all of its permitted events
have happened. Bugs were first switches in the model's own code, which proved nothing about the product. `tools/check-planted-bugs` now edits the two halves.

## What the checks found

- `tests/simulation`, with 100 clients and its third seed: after a lost ledger, a paused VM's estimate counted against the host but not
  against its quota. Neighbours got its share, its claim was cut to the rest, and the service counted 8 MiB too little (`895e000`).
  The run with 10,000 clients passed, so many small seeds stay beside it. An event takes 5 µs with 100 clients and 8 µs with 10,000.
- Neither found that compaction's loans were never reclaimed beside such an estimate. Real processes reached 108% of the budget (`80fe347`).
  The model never loses the ledger, and the simulated segments are too small to need many loans.

## Reconnection

`coldpool-sim faults restart` on 8 cores, at `f688da2`: 3,000 sharing VMs took 3.7 s on one machine and 0.95 s on another, and isolated
ones 1.7 s on the first. In the fast run the event loop was busy throughout: half of the time in `/proc`, and half in handshakes. The slow run was not profiled.
