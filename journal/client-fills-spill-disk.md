# A client can fill the spill disk

Suspected by a model review at c2a0c93, and then reproduced. It is open.

## Symptom

A compromised VMM calls `fallocate` on its spill file for all free space. New VMs of every domain are then admitted only at their full size.
Running VMs keep their reservations and their pages.

## Cause

A client must extend its file without the service, so it holds a writable descriptor, and Linux has no size limit for one file on a disk.

## Options

| Option | Why not |
|---|---|
| Seal the size | `F_SEAL_GROW` exists only for memfds |
| The service watches and truncates the file | The client allocates it again at once, and a wrong truncation of a correct VM's file loses pages |
| `RLIMIT_FSIZE` | The service cannot set it for another user's process, and it also limits the VM's disk images |
| A project quota per file | It needs `CAP_SYS_ADMIN`, which the service does not have, and a disk that is mounted for it |
| A user quota | The service creates the files, so they all count for its user |

None was built. Killing the VMM frees the space, because the file is unlinked.

## Test

`kernel/faulty_neighbors.rs`: `known_issue_client_that_fills_the_spill_disk_ends_overcommit_in_other_domains`.
