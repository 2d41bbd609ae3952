# A direct read on NFS lost its bytes after its descriptor was gone

Found by an independent model tester of the package.

## Symptom

An `O_DIRECT` read from a slow NFS server reported success, and guest RAM kept its old bytes. The file was only in an io_uring table, had been
closed, or had lost `O_DIRECT` after the submission. After `pthread_exit` of the main thread, the client saw no descriptor at all.

## Cause

NFS [takes plain references](../direct-io.md), which `UFFDIO_MOVE` ignores. The client assumed that a transfer in flight still has its
descriptor, and listed `/proc/self/fd`, which belongs to the main thread. A page that returned by a copy was checked only after `EAGAIN`.

## Options

No list of descriptors says whether a page has a reference, so the question was which unprivileged call compares a page's reference count.

| Option | Verdict |
|---|---|
| Never evict again once such a descriptor was seen | Sound, but a VM whose disk has moved off NFS would need its full size for good. |
| Free with `MADV_FREE` and `MADV_PAGEOUT`, which keeps a referenced page | The test comes after the comparison. A transfer that ends between the two is lost unless it dirties the page, which kernel TLS does not. Not built. |
| Add 1,022 references, so that one more looks like a pin | A thousand pipe buffers per page. Not built. |
| Migrate the staged pages with `mbind(MPOL_LOCAL, MPOL_MF_MOVE \| MPOL_MF_STRICT)` | Chosen. The empty node mask makes it migrate every page, also on one node, and it fails on an extra reference. A staged page cannot gain one afterwards. |

A migration took 0.2 ms for one page, 0.4 ms for 64 and 1.7 ms for 512 (means of 200 calls, Linux 7.3, 32 cores at a load of 20).
Each call drains the page lists of all cores under one host-wide mutex, so 300 VMs that spill would queue behind each other. That was read
and not measured, and is why not every process is tested.

## Fix

Before staged pages are copied or dropped, `check_references` requires either a clean scan that began after their staging, or a migration.
It bisects a failure, and moves the referenced pages back. A scan is not clean if:

- the process has ever had a descriptor for such I/O. Under `coldpool run`, the interposers report each one, also before the first advice;
- under `run`, NFS, CephFS or ZFS is mounted and an io_uring may have a file table;
- through the APIs, which see no `open`, one of those file systems is mounted.

The scans use the control thread's `/proc` directory.

## Cost

In such a process, each eviction and spill holds the pager's lock for the migration, and for up to 24 of them in a chunk with a transfer.
If a seccomp filter refuses `mbind`, it evicts nothing. Other API users read `/proc/thread-self/mounts` in each scan. The AppArmor rules have two more lines.

## A descriptor that no scan sees

Through the APIs, a descriptor of vhost-scsi or of an out-of-tree file system could be opened and closed between two scans. Testing every process would
close that gap at the cost above. Both need a module, though, so a scan is also not clean while `/proc/misc` lists vhost-scsi, once the kernel is tainted by an out-of-tree
module, or if the client cannot read those two files. Each API client keeps four more descriptors, and on such a host pays for the migrations.

## Tests

`crates/coldpool/tests/kernel/plain_references.rs`, with `vmsplice` as the holder of the reference, and the unit test in `direct_io.rs`.
`api_keeps_the_page_of_a_device_that_was_closed_before_any_scan` lists the module in a private `/proc/misc`.
