# A registration looped at the thread limit

Found by an independent model tester of the spill path.

## Symptom

With no room in its pids cgroup for the spill thread, a client kept the service busy, and its registration failed with `ENOTCONN` after 15 s.

## Cause

The client closed the file that it could not use, and at once requested another. A registration waits while such a request is outstanding.

## Fix

The next request comes after 1 s. Meanwhile the VM is admitted at its full size, or refused with `ENOMEM`. There is no cost.

## Test

`registration_failures::client_that_cannot_start_a_spill_thread_spills_and_restores`. Such a client [now spills all the same](../threads-of-a-vm.md).
