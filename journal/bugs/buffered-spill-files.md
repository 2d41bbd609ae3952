# Spilled pages stayed in the page cache

Found by an independent model tester of the request record.

## Symptom

On ext4 with `data=journal`, a budget of 256 MiB came with 243 MiB of dirty page cache.

## Cause

ext4 accepts `O_DIRECT` there, and buffers all the same.

## Fix

The service asks `statx` for the alignment of direct I/O, and treats a directory without one as unusable. Such a host needs another
spill directory to overcommit.

## Tests

`spill_reservations::directory_whose_direct_writes_are_buffered_is_refused`
