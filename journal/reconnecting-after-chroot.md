# Reconnecting after chroot

## Problem

QEMU creates guest RAM, and only then calls `chroot` and drops its uid. After a restart of the service the socket is a
new inode at a path that the VM can no longer see. `connect` has no `connectat` form, so a directory descriptor does not
solve this by itself.

## Options

| Option | Why not |
|---|---|
| Connect to `/proc/self/fd/N/pool.sock` | The chroot has no `/proc`. |
| Ask the operator to bind-mount the domain's directory into the chroot | Works, and the client tries the plain path first, but forgetting it shows only at the first upgrade. |
| An abstract socket | No file permissions, any user can take the name while the service is down, and it does not cross network namespaces. |
| A helper process outside the chroot | One more process per VM, and `SO_PEERCRED` would name the helper. |
| `fchdir` in a thread after `unshare(CLONE_FS)` | Invisible to the program. But QEMU's `-sandbox on,spawn=deny` traps `unshare`, and a filter cannot be probed without risking the process. |
| `fchdir` for the whole process, connect, change back | Works under any filter. A thread that opens a relative path in those microseconds looks in the wrong directory. |

## Choice

The last two together. The client keeps a descriptor of the socket's directory (or its closest ancestor, if the service has
never run), and uses it only when the plain path does not exist and the root directory has changed. Without a seccomp filter a
temporary thread changes its own working directory. Under a filter the process's changes. That window exists only for a
VM that is both chrooted and sandboxed, and only while it is disconnected.

## The descriptor must not undo the chroot

A descriptor of a directory outside a chroot is the classic way out of it: `openat(fd, "../..")`. The client's descriptor
of `/proc/self/fd` had the same flaw. Both are now roots of detached bind mounts (`open_tree` with `OPEN_TREE_CLONE`), where `..`
stays in place. That needs `CAP_SYS_ADMIN`, which QEMU has when it starts as root in order to chroot. A process that cannot
chroot never makes the call.

What remains: if the directory itself is deleted and created again, a chrooted VM cannot reconnect. It keeps its pages.

## What a chrooted VM needs

- After `-chroot`, the client reconnects through a descriptor of the domain's directory. If that is deleted, the exit helper supplies the new one.
  If the VM also has a seccomp filter, each attempt changes the process's working directory for the duration of one `connect`. `open` and `fopen` wait for that,
  but other calls do not; give such a VM absolute paths in monitor commands, or bind-mount the directory at the same path in the chroot.
- A client with `CAP_SYS_CHROOT` calls `open_tree`, so that its descriptors do not lead out of a chroot. That takes `CAP_SYS_ADMIN`, or else
  user namespaces and no seccomp filter before `run`. A system call allowlist around such a process must permit the call or fail it with an errno.
