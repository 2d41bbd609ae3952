# Clients of release 0.1.0 stopped compressing on a full host

Found by an independent model tester of upgrades. It was a regression of [giving such clients no spill file](upgrade-killed-direct-io-vm.md).

## Symptom

After an upgrade, later VMs filled the host. The old guests then rewrote their pages and went idle, and none of their 144 MiB was compressed again.
`available_bytes` also included their unused allowances, so a VM that was placed by it spilled.

## Cause

A client without a spill file keeps its full size, and can give up no allowance for a segment. Its segments needed free budget, which nothing kept or reclaimed.

## Fix

Reclaims keep memory free for the next segments of such clients. That alone gave 48 of 144 MiB, and 116 beside incompressible VMs: the later VMs' segments and minimums had taken the rest.
So those must now leave room for shared segments of up to 3/8 of the old guests, within 2/3 of the memory beside them. Without that second bound, a host that is full of old VMs would refuse their restarts.

The first version of that bound subtracted the guests' sizes instead of their minimums. An independent model tester of the fix had to stop four of 76 VMs before one could start:
`host_full_of_vms_without_spill_files_admits_the_restart_of_one`.

A spill file would let these clients pay for their own segments. It was not built, because a later direct transfer on NFS would then kill the VM.

On a host with a spill directory, `available_bytes` leaves out what any VM without spill space keeps.

## Cost

Until the old VMs are restarted, later VMs compress less and spill more, and fewer are admitted.

## Tests

`kernel/fixed_size_vms.rs`: `vm_without_a_spill_file_goes_on_compressing_on_a_full_host`, `later_vms_leave_memory_for_the_segments_of_a_vm_without_a_spill_file` and
`available_memory_excludes_what_a_vm_without_a_spill_file_keeps`.
