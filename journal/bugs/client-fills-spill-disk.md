# A client can fill the spill disk

Suspected by a model review at c2a0c93, and then reproduced. It is open.

## Symptom

A compromised VMM calls `fallocate` on its spill file for all free space. New VMs of every domain are then admitted only at their full size.
Running VMs keep their reservations and their pages.

## Cause

A client must extend its file without the service, so it holds a writable descriptor, and Linux has no size limit for one file on a disk.
`vfs_fallocate` in `fs/open.c` refuses such a descriptor only for a file that is immutable or in use as swap, by a security module's decision, or beyond the file system's largest size.
The file system then applies quotas and the caller's own `RLIMIT_FSIZE`. A service without privileges controls none of those.

## The attempt

The spill helper kept each file open, and truncated one that exceeded the size of any admitted VM, before each measurement of the disk and each new file.
On an ext4 loop disk, ten VMs of another domain then asked for admission in turn, each needing spill space:

| The faulty client | Admitted |
|---|--:|
| Allocates nothing | 10 |
| Fills the disk once | 10 |
| Fills it again every millisecond | 0 |
| Fills it once after a restart of the service, which loses the descriptor | 0 |

It stops only a client that does not try twice. It also lets a wrong limit destroy a correct VM's pages, so it was removed.

## Options that were not built

| Option | Why not |
|---|---|
| Seal the size | `F_SEAL_GROW` exists only for memfds |
| `RLIMIT_FSIZE` | The service cannot set it for another user's process, and it also limits the VM's disk images |
| A project quota per file | It needs `CAP_SYS_ADMIN`, which the service does not have, and a disk that is mounted for it |
| A user quota | The service creates the files, so they all count for its user |
| Allocate the space of all future VMs in advance | It takes as much disk as the budget on an empty host, and the client gets whatever is released for a new VM |

Killing the VMM frees the space, because the file is unlinked.

## Test

`kernel/faulty_neighbors.rs`: `known_issue_client_that_fills_the_spill_disk_ends_overcommit_in_other_domains`.
