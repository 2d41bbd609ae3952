# Firecracker, Cloud Hypervisor and their seccomp filters

## Problem

Both VMMs give each thread an allowlist. The client's threads inherited the filter of the thread that advised memory, and the library made its own calls on the program's threads. Either ends in `SIGSYS`.
Firecracker also never advises `MADV_MERGEABLE`.

## Options

| Option | Verdict |
|---|---|
| Start the client when the library is loaded | Its threads escape the filters, but the library's calls on the program's threads do not. Every wrapper and helper would get threads too |
| Prepend a rule that allows the library's calls | It weakens the filter that the operator has chosen, and calls through the C library have no address in this library |
| Make the program's calls on an unfiltered thread | An `mprotect` of guest RAM with `PROT_EXEC` would bypass the filter |
| A delegate thread, started just before the first allowlist | Chosen |

The library interposes `seccomp` and `prctl`, and runs the filter on a call number that does not exist. If that is refused, the filter is an allowlist. QEMU's denylist therefore changes nothing.

Each locked section of the library then runs on the delegate, while the caller waits on a futex. The program's own call goes back to its thread, also from inside such a section. A discard needs no delegate, so a balloon
pays nothing. Every list of both VMMs allows `rt_sigprocmask` and the three futex operations. Cloud Hypervisor's device threads lack `sched_yield` and `nanosleep`, so the library's short waits use a futex too.

The delegate installs the library's own allowlist, and all later threads descend from it. A call outside it gives `ENOSYS` and does not kill, since a forgotten call in a rare path must not end a guest.
A test traces an overcommitted VM and fails on any such result. The list cannot restrict which existing files are opened.

## Recognizing RAM

`KVM_SET_USER_MEMORY_REGION` names it, before Firecracker loads the kernel, so admission works as for QEMU. Matching the flags of `mmap` would also have caught thread stacks and buffers.
It applies only to executables with those two names, and to programs with an allowlist: QEMU with `mem-merge=off` must stay out, and so must a VMM that links the client and uses `run` for the exit helper.
A slot that maps another file than the first slot is a device, and is not charged.

## Results

`tools/check-microvm` with Firecracker 1.20.0-dev and Cloud Hypervisor 56.0.0, built from their sources for glibc with Rust 1.97 nightly, on the emulated Debian 13 host. A guest of 192 MiB verified every page after eviction with
the service dead, beside the balloon, and from a snapshot of the evicted guest. Firecracker's was a diff snapshot without dirty tracking, which asks `mincore`.

Firecracker's filter was that of its static build. An unpooled run with the action `log` showed what glibc adds: `epoll_wait` for the API thread; that, `getpid`, `tgkill` and `statx` for the VMM thread; `openat`, `read` and `lseek` for the vCPUs.

## Not built

| Case | What stands in the way |
|---|---|
| An allowlist with `SECCOMP_FILTER_FLAG_TSYNC`, or one that precedes `run` | It covers every thread that could be a delegate |
| An allowlist of their own for client threads that precede the first filter, in other programs | Each thread would have to install it itself |
| Static builds | Nothing can be preloaded. A launcher that loads the VMM into its own process and receives seccomp notifications evicted a stand-in's RAM, but did not pool it again after `mprotect` or `MAP_FIXED` |
| The jailer | It provides no `/proc`, which the client needs for its pagemap and memory map |
| A restored Firecracker snapshot | Its RAM is a private file mapping, or has another userfaultfd |
| A forked child of a confined program | It forgets its parent's advice, since its client would inherit a filter |
