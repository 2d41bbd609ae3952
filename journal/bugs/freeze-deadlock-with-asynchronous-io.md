# A freeze never completed beside asynchronous direct I/O

## How it showed

An independent model tester of the pager froze the spill file system of a full host, while a VM wrote to an image on it with Linux AIO or io_uring.
`fsfreeze` and the VM hung until the VM was killed.

## Cause

[The client spills through a mapping](freeze-deadlock.md) once faults have waited 10 s without interruption. But an idle disk worker exits after 1 s and frees
its buffer. That resumed the waiting faults, which started a new worker, lost the memory to it, and began a new wait.

## Fix

The stall counts from the first wait of the oldest fault, which survives being resumed. It costs nothing.

## Test

`stall_behind_a_disk_call_continues_if_its_fault_is_resumed_in_vain`.
