# A killed VM's network device sent zeros

## Symptom

An independent model tester of the clients found that vhost-net sent frames with zeros in place of evicted pages after 47 of
50 kills.

## Cause

The vhost worker finishes its batch after `SIGKILL`. The kernel could release the userfaultfd before the vhost file, whose
release waits for the worker, and missing pages then read as zeros.

## Fix

For a VM with a vhost device, the client also holds its userfaultfd in an unread message of a socket. The release of such a
file is queued only when the socket is released, and so comes after all files of the descriptor table. `run` does that at
`VHOST_SET_OWNER`; the APIs have `declare_vhost`.

These were rejected by reasoning, not tried. A reference that lasts as long as the address space, such as an AIO poll, would
block KVM's asynchronous fault for good, which itself keeps the address space. A low descriptor number loses the race with
the keeper thread. QEMU's sandbox forbids a helper process.

## Cost

One descriptor in flight per such VM. The kernel limits those of each uid to `RLIMIT_NOFILE`, which is why other VMs do
without. A VMM that opts for vhost workers that are kernel threads, which get no `SIGKILL`, could hang in its exit; that was
not tested.

## Tests

`a_vhost_device_puts_the_userfaultfd_in_flight` in `tests/run/kernel_accesses.rs` checks the means only, since the tests have
no vhost device.
