# Unpooled memory stopped admission, and could not join

Found by an independent model tester of the service and of real guests, at c2a0c93.

## Symptom

One VM with locked RAM made every later admission on a full host time out, so VMs under `coldpool run` started unpooled. After a late start of the service, unpooled VMs never joined, at up to twice the budget.
A VM was admitted into unpooled memory that was touched later, and an untouched NVDIMM was charged with the RSS of pooled RAM.

## Cause

Grants counted unpooled memory and reclaims did not, so what was reclaimed for a request never reached it. Unpooled VMs counted against each other's admission.
The charge was the process's RSS, pooled pages included, and nothing was reserved for untouched memory.

## Fix

Pooled VMs compress and spill for unpooled memory that is resident and within its quota. The rest takes only headroom, in grants and in reclaims alike. A size that fits is reserved whole.
A client stops reporting a range just before it asks for its admission, so the service keeps resident memory charged for 3 s, and turns it into allowance even in a deficit. A new message for a join would not have served running VMs.

The first version of the test was refused at once for another reason: a VM that had just declined to give up allowance as unused counted as unable to spill for 500 ms.
A second tester saw the same beside busy VMs, in 2 of 34 and 9 of 39 starts. Admission now counts on a VM unless it has declined to spill or has been silent for 2.5 s; 0 of 53 starts were refused.

An independent model tester of the fix found that it made VMs spill in the modes `off` and `observe`, which refuse no VM. In those modes, unpooled memory now takes only headroom.

## Cost

Pooled VMs can spill for a neighbour's unpooled memory. Untouched unpooled memory that fits is no longer available to others. The service reads `/proc` once a second for each VM with unpooled memory.

## Test

`kernel/unpooled_memory.rs`; five tests fail at c2a0c93. Two more guard against the first version of the fix, which ignored the mode, and let new VMs use the RAM of unpooled memory beyond its quota. The budget model and the simulation have the plants `reclaims-ignore-unpooled-memory` and `admission-waits-for-unpooled-memory`.

## Funding a part in the other modes

`unpooled_memory_makes_no_vm_spill_while_eviction_is_off` still failed in 12 of 60 parallel runs. Unpooled memory that did not fit was funded with
whatever was free, which included reclaimed headroom, so a VM spilled for new headroom. Leaving out only the resident part changed nothing.
In the modes `off` and `observe`, it is now funded whole or not at all, and 120 of 120 such runs pass.

A quota still made the VMs of the same domain spill in those modes, 60 of 64 MiB. It now ignores the same memory as the budget: `unpooled_memory_makes_no_vm_of_its_quota_spill_while_eviction_is_off`.
Memory that was funded in the mode `on` stays funded after a change of the mode. That moves no page, and ending it would let the other VMs grow beyond the budget.
