# A paused service that held a request killed the VM

## How it showed

Two independent model testers paused the service while a request was in its socket, and then let the guest write all of its memory on a full host.
The VM spilled for a while, stopped, and died 20 s later. The disk was healthy and no page was pinned.

## Cause

A request stays charged until its answer. `get_fault_floor` kept 1 MiB for the guest beside it, but counted only the spill slots in use.
Each spilled page adds 28 bytes of metadata, so after 146 MiB the metadata had displaced the last resident page.

## Fix

The floor counts a slot for every page. Uncharging the request after a timeout would have been wrong, since the paused service still holds it.
Reading the code gave two more places with the mistake:

- A region that was admitted beside a request got a minimum without the buffer. The minimum of an admission now includes it.
- After an unplug, the spill file can have more slots than the VM has pages. The floor takes the larger number.

## Cost

A VM at its minimum sends smaller requests, by up to 0.7% of its size.

## Test

`vm_spills_all_of_its_pages_beside_an_unanswered_request`. The [pin reserve](pin-reserve.md) alone would also carry that VM through, slowly, so
`buffers_leave_memory_for_faults_once_all_pages_are_spilled` checks the floor itself.
