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

1. A short-lived child with a user namespace of its own makes the mount. A seccomp filter may kill the process for such a child, so under one the client sends the
   descriptor to its exit helper, which predates the program's filter, and gets the mount back. Closing the descriptors instead would end the scan for direct I/O, and with it all eviction.
2. Any error after a change of the root leads to the saved directory.
3. Under `run`, `open`, `openat` and `fopen` wait while the directory is changed, and the change waits for those in progress. It waits 200 ms at most,
   because opening a FIFO could otherwise prevent every reconnection. The tester's loop of `open` calls across eight restarts no longer fails.
4. The client asks the exit helper for the present directory, and takes the reply at its next attempt. The helper opens only the directory of the socket that `run` was given, and sends only a detached
   mount. A descriptor of a parent would have shown the chroot the other domains and the ledger. The service lists the VM under the former domain of that name, as it does one without a chroot.

The earlier test of 4 looked only at the new domain, so it could never have passed.

## What remains

| Case | Why |
|---|---|
| 1 and 4 without `CAP_SYS_ADMIN`, if a filter precedes `run` or user namespaces are denied. Also without an exit helper | `open_tree` calls `may_mount`, which needs that capability in the user namespace of the mount namespace. The helper inherits the filter, and asking it changed nothing |
| 3 for other calls, such as `stat` and `access`, and through the APIs | `unix_find_bsd` resolves a path only against the caller's root and working directory, and only `unshare`, `clone`, `setns` and `execve` give a thread its own. The C library makes too many calls on paths internally to hold up all of them. A connection that the helper makes has the helper's pid and uid |

## Cost

A process with `CAP_SYS_CHROOT` and without `CAP_SYS_ADMIN` needs one `clone` per directory at its start. Each `open` under `run` has two more atomic operations.

## Tests

The tests of `tests/run/confinement.rs` whose names have `chroot` or `root_directory`. These show what remains:

- `known_issue_descriptors_lead_out_of_a_chroot_if_a_filter_precedes_run`
- `known_issue_reconnecting_with_seccomp_and_a_chroot_changes_the_working_directory`
- `known_issue_chrooted_program_does_not_reconnect_to_a_recreated_directory_if_a_filter_precedes_run`
