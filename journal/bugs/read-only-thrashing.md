# A working set that was only read never stayed in RAM

## How it showed

An independent model tester of the spill path let a VM on a full host read 64 MiB at random, beside far more cold, incompressible memory.
After 30 s, 99% of the accesses still faulted.

## Cause

Under pressure, the client drops [kept pages](../kept-references.md) before it spills anything. As long as it had some, no cold page ever made room.

## Fix

The client samples 256 of the latest dropped pages, spaced so that they span as many drops as it has other pages. If a sample returns, those pages
would have had room for it, and the spill thread writes as many cold pages as the sample stands for. A single pass never hits a sample.

Treating a refaulted page as written was rejected on paper: it loses its stored copy, and needs a bit for every page.

## Cost

A VM that rereads dropped pages now writes cold ones to the disk, if compression frees nothing.

## Tests

`working_set_that_is_only_read_displaces_cold_pages`. Its first versions passed without the fix, because a small VM spills by chance within a minute.
They also hid that the first fix forgot its samples whenever a drop ended the pressure, which left 8% of the accesses faulting.
