# An unplug left segments that the VM could not free

## How it showed

An independent model tester of the spill path evicted an isolated VM of 256 MiB with an untouched DIMM of 1,792 MiB, unplugged the DIMM, filled
the host and killed the service. The VM died while it rewrote its memory.

## Cause

To free a segment, a VM restores its pages, so its demand includes one segment: 1/64 of its size. The segments dated from the larger size.
The spill file shrank to the new demand, and was full before a segment could be closed. A segment can also consist mostly of the unplugged
pages, so that pages and segments together exceed the new size by any amount. The client's reports hid that, since it clamps them to the demand.

## Fix

The demand counts the largest segment and the buffers that the VM really holds, and never falls below its memory, its spilled pages and that segment together.
The headroom that triggers a release is measured without the last term, so the client frees sparse segments at once and the demand falls with them.

## Cost

After an unplug, a VM reserves up to 1/64 of its former size more, and counts with that toward `max_overcommit`, until the segment is gone.

## Test

`isolated_vm_frees_segments_that_are_too_large_after_an_unplug`.
