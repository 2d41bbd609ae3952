# A killed VM's network device sent zeros

## Symptom

An independent model tester of the clients found that vhost-net sent frames with zeros in place of evicted pages after 47 of
50 kills.

## Cause

The vhost worker finishes its batch after `SIGKILL`. The kernel could release the userfaultfd before the vhost file, whose
release waits for the worker, and missing pages then read as zeros.

## Failed attempts

They made the kernel release the userfaultfd after the vhost file, and ran on an emulated Linux 6.12.124.

| Attempt | Result |
|---|---|
| Hold the userfaultfd in an unread message of a socket | Zeros after 2 of 30 kills. A trace showed the keeper thread dropping the last reference early. Another run hung at its ninth kill. |
| Hold that socket in a second one, so that the reference outlasts the whole descriptor table | The first kill left a process that could not exit. |

The worker also runs queued work after it has taken its `SIGKILL`. It then spins in `handle_userfault` for as long as the userfaultfd exists,
while the last thread waits for it in `vhost_net_stop`. A process that keeps a core and its memory until the host restarts is worse than the
last frames of a killed VM, so the change was undone. By the same reasoning, that hang is possible without the change if the vhost
descriptor has a higher number than the userfaultfd, as after a hotplug. It did not occur in 100 such kills.

## Why the VM's own process cannot fix it

Read in 6.12.124. `vhost_task_fn` takes its signal, and `vhost_worker_killed` then runs the work list once more. A fault there has three ends:

| State | Result |
|---|---|
| The userfaultfd exists | `handle_userfault` returns `VM_FAULT_RETRY`, and `fault_signal_pending` is false, so the fault repeats. `prepare_signal` drops further signals. |
| It was released | `userfaultfd_release_all` has made the range ordinary memory: zeros. |
| The page is poisoned, or the address space has `MMF_UNSTABLE` | `EFAULT` |

Only a running task can produce the third, and all threads of the process have `SIGKILL`.

## Fix

`coldpool run` starts a helper process before the program, and so before QEMU's sandbox. Each client sends it the userfaultfd, a pidfd, and a pipe that only the keeper thread holds open.
If the process has not exited 1 s after that pipe's end of file, the helper calls `process_mrelease`. That sets `MMF_UNSTABLE`, which `do_anonymous_page` tests before the userfaultfd,
and is refused for a process that is not exiting. The delay is for robust mutexes, whose lists the call frees. The helper then poisons each page that the worker or a
[remote reader](remote-read-of-dying-vm.md) accesses. It ends with the address space. No fault of a running VM involves it.

| Rejected | Why |
|---|---|
| Let the service hold the userfaultfd | It could write guest memory, and a paused service would keep killed VMs from exiting. |
| A helper that shares the address space | QEMU's `spawn=deny` forbids the `clone`, and the guest's memory would outlast its charge. |
| Hold the userfaultfd in an AIO poll, which lasts as long as the address space | The unkillable process of the second attempt. |

## Cost

One process per VM, with 0.7 MiB of private memory and page tables in a development build, which [the budget counts](exit-helper-was-not-charged.md), and one inherited descriptor.
A killed VM whose vhost worker has queued work exits 1 s later. If the helper is stopped, such a VM exits only once the helper continues or is killed.

## Later finds

An independent model tester of the helper found these bugs besides [its becoming a child](exit-helper-became-a-child.md).

| Find | Cause | Fix |
|---|---|---|
| `SIGABRT` made a VM with vhost-net hang until `SIGKILL` | The core dump waits for the worker, before any descriptor is closed, and `process_mrelease` is refused meanwhile | Every 2 s the helper reads `CoreDumping` in the VM's status, and then poisons the pages that fault |
| `kill -HUP $(pidof coldpool)`, or a filter against `capset`, ended the helper silently | Default signal actions, and a `capset` at its start | It blocks all signals, has its own `argv[0]`, and keeps its capabilities under a filter |
| A filter that kills for `process_mrelease`, as systemd's `@system-service` does, brought zeros back after 2 of 32 kills | The helper died with the userfaultfd | A child makes the call, and the helper poisons whatever its result |
| An `execve` beside a vhost worker that faults waited until `SIGKILL`, and a remote reader got zeros | `process_mrelease` refuses a process that is not exiting, which the helper took for a closed client | A closed client says so with a byte in the pipe. Without one, the helper poisons |

The tester also noted that a sandboxed VMM could make the helper start any number of threads, which now end at 512. A foreign pidfd gains it nothing:
`process_mrelease` needs no privilege, and acts only on a process that is exiting.

## What remains

The bug returns if the helper dies first or with the VM, as when their cgroup is killed, and in a VMM that was not started through `run`.
The two failed attempts above, and the three ends of a fault, are about that case: it takes a living task that holds the userfaultfd.

## Tests

`a_remote_read_that_outlasts_the_vm_fails` and `known_issue_a_remote_read_that_outlasts_the_vm_and_its_helper_returns_zeros` in `tests/run/kernel_accesses.rs`.
`tests/run/exit_helper.rs` covers `execve`, the filter and the limit of threads. `tools/check-vhost-net` ends 24 VMs that send through a real device:
four with `SIGABRT`, four with an `execve`, and half of all under that filter.
