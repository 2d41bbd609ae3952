# VMs that cannot be pooled were never refused

## Symptom

Twelve QEMU guests of 160 MiB with shared or locked RAM all started in a budget of 512 MiB, and used 3.8 times that. On Linux 6.12, guests with `-cpu host`
were admitted as overcommitted, left the pool at `KVM_SET_CPUID2`, and used 1.4 times the budget.

## Cause

Only a region asked for an admission. Other memory was reported, and charged once it was resident.

## Fix

A starting VM sends `AdmitUnpooled` whenever its unpoolable memory grows: after an advice, after a call that restricts pooling, and between the release and the
call of `mlock` or `mlockall`, which would populate the RAM. The service checks it like a region that cannot spill, charges it whole, and answers once the other
VMs have given up that memory. The rules for the end of a start, for firmware and for a silent service are those of regions.

The charge outlasts a lower report by 3 s, as that of resident memory does. Locked RAM is offered to the pool once more 50 ms after the call, and is not reported meanwhile.

| Option | Why not |
|---|---|
| `Admit` with a minimum of the full size, which needs no new message | The memory would be allowance and unpooled memory at once, and the service reclaims allowance above a client's demand |
| Let every such request make others spill | A connection could push all tenants to their minimums without touching a page ([as before](minimum-displaced-other-domains.md)). The limit of an equal share applies, to the sum of a process's requests |

QEMU locks its RAM and sets up VFIO after it has created the machine. Two things had ended the start by then, if the guest had flash memory or a disk: the block layer's `ppoll`, and the data in
the flash. A poll now counts only if it includes a signalfd, or an epoll or io_uring descriptor that could hide one, and data only in the largest backend.

## Cost

One round trip for each unpoolable RAM block. `capacity --vm-size` still answers for a VM that can spill. Memory that a running VM takes out of the pool is not admitted, and
a virtio-mem device ends the start by its discard. A service of 0.3.0 admits as it did.

## Tests

`tests/run/unpoolable_start.rs`.
