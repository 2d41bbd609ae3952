# Each spill batch waited for the host's mount lock

## How it showed

An independent model tester of the clients saw a VM spill at 0.2 to 1.4 MB/s during an outage, on a heavily loaded machine, where others reached 15 MB/s.
In 26 of 60 samples its spill thread was reading its mount table, as were about 200 other threads on the machine.

## Cause

Before a batch leaves RAM, the client rules out [direct I/O that does not pin pages](../direct-io.md). Through the APIs, and under `run` beside a busy io_uring, that includes a search for mounts such as NFS.
Reading the table takes a lock that every mount and unmount on the host holds, in any namespace.

## Fix

The client keeps the table's file open and polls it, which takes no lock. It reads the table again after the kernel has reported a change, and after any error.
The kernel counts a change before the new mount can be used, so the check finds what it found before. A cache with a timeout would not.

## Cost

One descriptor in each VM. A mount in the VM's own namespace still makes one batch wait. The effect on a host like the tester's was not measured.

## Test

`mount_table_is_read_again_only_after_a_mount_or_an_error`.

## A regression

An independent model tester of this fix found that the polled descriptor was not marked as the client's own. Beside a frozen spill disk it passed for a file on that disk, so a mapped write began
in a program without one, whose `fork` then waited for the thaw. A forked child that polled its inherited descriptors could also consume the event of a mount. It is now private, and children close it.
The test is `polled_descriptor_is_private`.
