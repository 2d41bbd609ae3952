# Open issues of the budget

Models that reviewed or tested the code found these. None loses a page. Each section says why it is open.

## A paused VM keeps its unused allowance

A VM that is stopped by a signal or the freezer answers no reclaim. If it holds most of the budget, new VMs of all domains get only the 1/64 that the service keeps free.
QEMU's `stop` does not stop the client.

The service cannot revoke an allowance. The VM may resume while the service is dead, and it has reserved disk space only for what lies beyond that allowance.
Two ways to grant less in advance were built. In a budget of 1 GiB, an untouched VM of 940 MiB was paused, and VMs of 128 MiB were started beside it, in one run each.

| The service | The paused VM holds | Its disk space | Admitted of 8 | The last one spills of 64 MiB |
|---|--:|--:|--:|--:|
| As it is | 986 MiB | 0 | 2 | 55 MiB |
| Withholds 1/32 of the guest memory that may still come, and 16 MiB | 961 MiB | 33 MiB | 4 | 50 MiB |
| Grants no VM more unused allowance than a quarter of the budget | 279 MiB | 719 MiB | 8 | 0 |

The first only moves the limit. The second ends the issue, but a dead service then keeps the memory instead of a paused VM: a lone VM of 768 MiB that woke up during an outage
kept 263 MiB in RAM and spilled the rest, on an otherwise empty host. That is worse, so both were dropped. A quota bounds what a domain can hold.

Test: `known_issue_paused_vm_keeps_its_unused_allowance_from_new_vms`.

## Unpooled memory is not limited

The client has no userfaultfd on such memory, so nothing can delay a touch. The service charges it, admits nothing into it, and has pooled VMs spill for it. Once they are at their minimums,
the host exceeds its budget. One source is gone: [a hotplug that does not fit](plugged-ram-before-its-admission.md) is now pooled.

For the rest, a prototype tried to hold a process that writes 96 MiB to 48 MiB from outside. It ran once per case on Debian's Linux 6.12, without swap.

| Means | Locked memory | Shared memfd |
|---|---|---|
| `process_madvise` with `MADV_PAGEOUT` | `EINVAL`; `can_madv_lru_vma` excludes `VM_LOCKED`, `VM_PFNMAP` and `VM_HUGETLB` | Succeeds, and frees nothing |
| `memory.high` | 80 MiB after 30 s, and the writer nearly stops | 57 MiB, and the writer nearly stops |
| `memory.max` | Killed at 48 MiB | Killed at 48 MiB |

None frees a page. The limits freeze or kill a VM whose pages are intact, which is worse than the excess, so none went into the service.

Test: `known_issue_unpooled_memory_exceeds_the_budget`.
