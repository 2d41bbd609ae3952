# Direct I/O that `UFFDIO_MOVE` cannot see

## Problem

A device that transfers into guest RAM writes to the physical page, not through the page tables. If the
client stages that page, compares it and frees it while the transfer is in flight, the transfer reports
success and its bytes are lost.

`UFFDIO_MOVE` prevents this only for *pinned* pages. For a base page, `move_present_pte` in
`mm/userfaultfd.c` tests `folio_maybe_dma_pinned` before and after it clears the entry, and never looks at the
plain reference count. So the question is which kernel paths pin (`iov_iter_extract_pages`,
`pin_user_pages`) and which take plain references (`iov_iter_get_pages2`, `iov_iter_get_pages_alloc2`).

## What the source says

Read in Linux 6.12.124, by listing every caller of these functions in `block/`, `fs/`, `net/` and
`drivers/vhost/`. Other versions come from the commits and threads named here; their trees were not read.

| Path | Takes | Where | Client |
|---|---|---|---|
| Block devices | pins | `block/fops.c` → `bio_iov_iter_get_pages` → `iov_iter_extract_pages` (converted in May 2023, before 6.8) | evicts |
| `SG_IO` and other passthrough | pins | `block/blk-map.c` | evicts |
| ext4, XFS, btrfs, f2fs | pins | `iomap_dio_rw` → `bio_iov_iter_get_pages` | evicts |
| tmpfs | copies | `O_DIRECT` is accepted and ignored | evicts |
| NFS | **plain references** | `fs/nfs/direct.c`. A series that converts it was still under review in July 2026 ("nfs: migrate direct I/O to iov_iter_extract_pages", v3). | refuses |
| CephFS | **plain references** | `__iter_get_bvecs` in `fs/ceph/file.c`, only with `IOCB_DIRECT` | refuses |
| FUSE, virtiofs | **plain references in 6.8**, then pins | `fuse_get_user_pages`; commit 738adade96b2 of March 2024, in the 6.9 merge window | refuses |
| CIFS, 9p, AFS | pins | `netfs_extract_user_iter` | refuses |
| GFS2, OCFS2, FAT, exFAT, NTFS3, bcachefs | pins | iomap, `fs/direct-io.c` or `bio_iov_iter_get_pages` | refuses |
| overlayfs | whatever its layer takes | `fs/backing-file.c`; `fstatfs` does not name the layer | refuses |
| OpenZFS | pins or plain references, by build | `pin_user_pages_unlocked` since openzfs/zfs#16856 and #17006, behind a configure test | refuses |
| vhost-scsi | **plain references** | `vhost_scsi_map_to_sgl`; the VMM opens no file with `O_DIRECT` | refuses |
| kTLS receive | **plain references** | `tls_setup_from_iter` decrypts into the caller's buffer | cannot detect |
| `vmsplice`, `MSG_ZEROCOPY`, zero-copy vhost-net | plain references | the kernel only reads, and the reference keeps the old page alive | evicts |

Two guesses were wrong. FUSE and CIFS were expected to behave like NFS; on 6.12 both pin. And `O_DIRECT` was
expected to mark every transfer at risk: a FUSE server can choose direct I/O by itself (`FOPEN_DIRECT_IO`), and
vhost-scsi needs no file at all.

## Options

| Option | Verdict |
|---|---|
| Compare the page's reference count with its map count | `/proc/kpagecount` gives only the map count, and only to root. |
| Refuse a list of bad file systems | An unknown or out-of-tree file system would be trusted. |
| Accept a list of good file systems, by kernel version | Right in principle, but distributions backport, so the version proves little. |
| Accept a short list of file systems that pin on every supported kernel | Chosen. |

The client scans its own descriptors and refuses to evict while one is a regular file with `O_DIRECT` outside
that list, or is named `vhost-scsi`. A wrong refusal costs savings and shows in `status`; a wrong acceptance
costs a guest's data. The workaround is to run without `O_DIRECT` (QEMU's `cache=writeback`), where the kernel
copies and so faults like any other access.

## When to scan

The scan that decides comes after staging and before the content is copied: a transfer that began earlier has
either ended or still has its descriptor. Staging alone seemed harmless, because the same physical page moves
back. That was wrong: while a discard is pending, `UFFDIO_MOVE` fails with `EAGAIN` and the client copies the
page back instead. That copy now scans too, and the fault waits for the discard if the scan finds a descriptor.
A further scan before each batch and each tick of the idle tracker keeps such waits rare.

## Tests

`crates/coldpool/tests/kernel/pinned_pages.rs` races `O_DIRECT` reads and io_uring registered buffers with
eviction, on base and huge pages, and checks the refusal on a FUSE mount. The loss itself was not reproduced
with NFS, Ceph, vhost-scsi or a 6.8 kernel.

## Later corrections

A transfer does not keep its descriptor, and the scan could block: see [transfer-outlives-descriptor.md](bugs/transfer-outlives-descriptor.md),
[kernel-tls-receive.md](bugs/kernel-tls-receive.md) and [hung-file-server.md](bugs/hung-file-server.md).
