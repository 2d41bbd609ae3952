# A failed restore kept displacing neighbors

Found by an independent model tester of the service's fixes. Release 0.2.0 did not have it.

## Symptom

After a `restore` had failed on a full host, the VM grew through faults until each neighbor had 4 MiB resident, in 4 of 4 runs. Only `resume` ended that.

## Cause

[The limit that funds a restore](restore-got-only-a-fair-share.md), `restore_limit_bytes`, was cleared only by the next command. A VM protects its resident pages
after a failed restore too, so each fault raised its minimum, and the service confirmed that up to the limit.

## Fix

The service clears the limit if the report that finishes the command still shows pages outside RAM. That needs no error text, which the client of release 0.1.0 lacks.
It also clears it when the connection ends, since the result is then never reported. The VM keeps what it holds, and competes for more like any other.

## Cost

None. Running VMs get the fix with the service.

## Test

`kernel/restored_vms.rs`: `failed_restore_leaves_another_vm_its_fair_share`. Without the fix, the neighbor has an allowance of 8.5 MiB.
