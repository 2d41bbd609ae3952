# The service's memory for its domains was not charged

Found by a model that compared the documents with the promises.

## Symptom

A service with 4,096 empty domains took 55 MiB in its memory cgroup, 24 MiB of it in the kernel, and charged itself 4 MiB. With one domain it took 1 MiB.

## Cause

Its charge had terms for clients, segments and indexes only.

## Fix

Each configured domain counts with 16 KiB.

## Cost

That much less for VMs.

## Test

`kernel/uncharged_memory.rs`: `service_is_charged_for_its_domains`.
