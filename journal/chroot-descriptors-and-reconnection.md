# Descriptors and reconnection in a chroot

Found by independent model testers of `coldpool run` and of the request record.

## Symptom

1. Without `CAP_SYS_ADMIN`, `..` from the client's directory descriptors led out of a later chroot.
2. A VM whose uid could not search its new root never reconnected.
3. With a seccomp filter, a reconnection changed the working directory of all threads for a moment.
4. A chrooted VM never reconnected once its socket's directory had been recreated.

## Cause

1. The detached mount that confines a descriptor needs that capability.
2. The saved directory was used only after `ENOENT`, and saving the working directory failed too.
3. `connect` has no form that takes a directory, and QEMU's filter kills the process for `unshare` and for a thread without `CLONE_FS`.
4. The descriptor names the deleted directory.

## Fix

1. A short-lived child with a user namespace of its own makes the mount. Under a seccomp filter, which may kill the process for such a child, or
   without user namespaces, the bug remains. Closing the descriptors instead would end the scan for direct I/O, and with it all eviction.
2. Any error after a change of the root leads to the saved directory.
3. Open. A filter cannot be probed safely. A thread that starts before the filter would not survive `-daemonize`.
4. Open. A descriptor of a parent would show the chroot the other domains and the ledger.

The first fix costs such a process one `clone` per directory at its start.

## Tests

`confinement::descriptors_do_not_lead_out_of_a_chroot_without_cap_sys_admin`,
`confinement::program_reconnects_from_a_root_directory_that_it_cannot_search` and `confinement::known_issue_*`
