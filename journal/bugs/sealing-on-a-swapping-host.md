# Sealing can fail on a host that swaps

Suspected after two evictions ended early in an [emulated host](../emulated-host.md) under forced reclaim. It breaks no promise, and the code is unchanged.

## What happens

`F_SEAL_WRITE` gives `EBUSY` while something else holds a reference to a page of the file, as reclaim does. The service retries for about 3 s on a thread of its own,
and then refuses that batch with the cause. Its pages stay in the VM, and the segment is freed. The packaged unit has `MemorySwapMax=0`, so its segments are not swapped.

## Options

| Option | Why not |
|---|---|
| Retry for longer | One thread seals for all VMs, so each would wait, and a client gives up on an answer after 10 s |
| Copy the segment into a new file | It doubles the segment's memory, uncharged, when the host is shortest of it |
| `F_SEAL_FUTURE_WRITE`, which does not wait | Clients of every release require `F_SEAL_WRITE` |

## Test

`kernel/memory_errors.rs`: `segment_that_cannot_be_sealed_costs_only_its_batch` makes each attempt fail, and checks the refusal, the charge and every byte.
