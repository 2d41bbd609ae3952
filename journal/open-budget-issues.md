# Open issues of the budget

Models that reviewed or tested the code found these. None loses a page. No fix was built for any; each section says why.

## A paused VM keeps its unused allowance

A VM that is stopped by a signal or the freezer answers no reclaim. If it holds most of the budget, new VMs of all domains get only the 1/64 that the service keeps free.
QEMU's `stop` does not stop the client.

The service cannot revoke an allowance. The VM may resume while the service is dead, and it has reserved disk space only for what lies beyond that allowance.
Granting less in advance would make every VM reserve disk space and wait for grants, even on an empty host. A quota bounds what a domain can hold.

Test: `known_issue_paused_vm_keeps_its_unused_allowance_from_new_vms`.

## A restore gets only a fair share of a full host

An independent model tester found that a VM which had spilled for a deficit could not be restored again afterwards. A restore competes like any other use of memory, because
[a reported minimum may displace others only up to an equal share](minimum-displaced-other-domains.md). The service would have to remember that the operator asked for it, also across restarts. That was not tried.

Test: `known_issue_restore_gets_only_a_fair_share_of_a_full_host`.

## Unpooled memory is not limited

The client has no userfaultfd on such memory, so nothing can delay a touch. The service charges it, admits nothing into it, and has pooled VMs spill for it. Once they are at their minimums,
the host exceeds its budget. Only a memory cgroup could stop that, by killing the VM.

Test: `known_issue_unpooled_memory_exceeds_the_budget`.
