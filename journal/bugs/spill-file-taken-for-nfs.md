# A VM took its own spill file for NFS

Found by an independent model tester of QEMU guests, with the service in a mount namespace of its own, as under the packaged unit.

## Symptom

Within 15 s of spilling, a guest without disks began to call `mbind` for every batch, for the rest of its life. If a filter denied that call, the VM stopped spilling and waited for memory.

## Cause

The spill file has `O_DIRECT`, and the VM cannot see its mount. A thread then asks for the type of the file system. The control thread's scan waits for the answer,
but the pager's scan cannot, and it had a cache of its own. It therefore met an unknown type once, which [counts as unsafe for good](transfer-outlives-descriptor.md).

## Fix

Scans skip the client's own descriptors, which never transfer pages of a region. Both scans share one cache, so the program's files are identified once.

A program's descriptor on an invisible mount still counts as unsafe if a caller that cannot wait sees it first: the pager, or an interposer of `run`.
Treating it as safe could lose an NFS read, whereas this costs only the `mbind` calls.

## Tests

`crates/coldpool/tests/kernel/invisible_mounts.rs`
