# Only the first memory backend was admitted before the start

## Symptom

An independent model tester of QEMU guests started a guest with two NUMA nodes that `capacity` had refused. The host then
used 980 MiB of a budget of 512.

## Cause

Only the process's first advice could end the VM, and it waited for 1.8 s whatever the service did. A second backend counted
as a hotplug, and so did RAM whose admission needed a slow reclaim.

## Fix

Ending a running guest is worse than exceeding the budget, so the library needs evidence that the guest has not run. A
refusal now ends the VM for as long as all advised memory is untouched or holds only zeros, none has been unmapped, and no
vCPU has entered KVM. The memory is examined only after a refusal or a slow answer, the smallest range first, so that a
running guest's firmware ends the search.

These were considered and rejected. Parsing QEMU's `-m` miscounts with `merge=off` and serves no other VMM. `KVM_RUN` alone
misses TCG. A time limit fails with preallocation, and so does asking only whether pages were touched.

A starting VM waits for as long as the service sends something every 1.8 s. The service repeats `AdmissionPending` until its
verdict.

## Cost

One message and one capability. A start can take as long as the reclaim that funds it.

## Tests

Those of `tests/run/startup.rs`. The ones of a second backend, of later refusals and of a slow verdict fail on c2a0c93.

## Faults of the first version

Another model tester broke it in three ways. A refused hotplug ended a running VM without KVM whose data had been discarded,
reclaimed from a file, or never advised. A discard now ends the start, and so does a `ppoll` of the advising thread, which is
QEMU's event loop. After a pause of a second, an absent page of unpoolable memory counts as data.

A preallocated shared backend passed for data, so the RAM after it skipped admission. Such pages are now read.

A guest that `capacity` accepted ended because its firmware did not fit. Up to 8 MiB of refused memory after the first advice
no longer prevent a start.

The search is not bounded. With a hung service, one advice of a VM without KVM took 0.2 s, because its only data was the last
byte of 1.5 GiB.

A limit of 40 ms, after which the guest counts as running, was tried and undone. That advice then took 0.08 s, but a QEMU guest
with preallocated backends of 1,536 and 512 MiB started on a budget of 1,800 MiB; without the limit it ends with status 75.

## Hotplugs beside a hung service

If all RAM held zeros, the advice also waited for the full 1.8 s. QEMU was affected by neither delay, since its event loop ends the
start, and it was only QEMU for which the limit had failed. So the library now tells QEMU by the name of its executable, and leaves
its start as it was. For another program without KVM:

- Data that is present at the first advice ends the start at once, so it counts even if it is cleared later.
- A later advice returns after 40 ms if the service has sent nothing, and either 10 s have passed since the thread's last advice or
  the search would cover more than 256 MiB.

Such a program can therefore start with a backend that does not fit, if the service is that slow. Within 10 s of its last advice,
one with little RAM and no data still counts as starting.
`a_hotplug_does_not_wait_for_a_hung_service_although_all_ram_holds_zeros` fails without the change.
