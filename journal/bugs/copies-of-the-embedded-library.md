# Each VM had an uncharged copy of the embedded library

## Symptom

A model that reviewed the budget found that without an installed library, each `run` [writes one to a memfd](../embedding-the-preload-library.md): 1.6 MB in a release build, or 480 MB for 300 VMs.

## Cause

The service derives a guest's size from its demand, so a client cannot add to that without breaking older services. A shared file needs a directory that every VM's user trusts.

## Fix

`run` looks in `/proc` for the copy of an earlier VM, and uses it if it is sealed, belongs to the same user and has the same bytes. The seals make that as safe as a new copy.

## Cost

One `readlink` per process of the host at each start, only without an installed library.

## What remains

Each user and each pid namespace has one copy, and so can VMs that start at the same moment. Taking another user's copy would let that user make it unreadable, so that the VM starts unpooled.

`/proc` does not show the VMs of another pid namespace, so two attempts looked for a file that all of them can name.

| Attempt | Result |
|---|---|
| One read-only file per user in a common directory, compared with the embedded bytes at each start | Two pid namespaces shared it. But a file has no seals. One VM of an unprivileged user made its descriptor writable and truncated it, and the user's other VM died of `SIGBUS`. With the memfd, that fails with `EPERM`. Tenants share a uid under libvirt, so the attempt was undone |
| Preload the executable, which holds the bytes already | glibc 2.36 refuses: "cannot dynamically load position-independent executable" |

## Tests

`vms_share_the_embedded_library` and `known_issue_each_pid_namespace_has_an_uncharged_copy_of_the_embedded_library` in `tests/run/admission.rs`.
