# A killed VM's network device sent zeros

## Symptom

An independent model tester of the clients found that vhost-net sent frames with zeros in place of evicted pages after 47 of
50 kills.

## Cause

The vhost worker finishes its batch after `SIGKILL`. The kernel could release the userfaultfd before the vhost file, whose
release waits for the worker, and missing pages then read as zeros.

## Attempts

The bug is open. The attempts made the kernel release the userfaultfd after the vhost file, and ran on an emulated Linux 6.12.124.

| Attempt | Result |
|---|---|
| Hold the userfaultfd in an unread message of a socket | Zeros after 2 of 30 kills. A trace showed the keeper thread dropping the last reference early. Another run hung at its ninth kill. |
| Hold that socket in a second one, so that the reference outlasts the whole descriptor table | The first kill left a process that could not exit. |

The worker also runs queued work after it has taken its `SIGKILL`. It then spins in `handle_userfault` for as long as the userfaultfd exists,
while the last thread waits for it in `vhost_net_stop`. A process that keeps a core and its memory until the host restarts is worse than the
last frames of a killed VM, so the change was undone. By the same reasoning, that hang is possible without the change if the vhost
descriptor has a higher number than the userfaultfd, as after a hotplug. It did not occur in 100 such kills.

A fix needs another process that holds the userfaultfd and poisons the pages. QEMU's sandbox forbids a helper process, and the service must
not be able to write guest memory.

## Tests

The tests have no vhost device. `known_issue_a_remote_read_that_outlasts_the_vm_returns_zeros` in `tests/run/kernel_accesses.rs` shows the
same cause with another reader.
