# Reads into pinned buffers vanished after MADV_FREE

## Symptom

An independent model tester of `coldpool run` found that a read into a registered io_uring buffer succeeded after
`MADV_FREE`, and that its data never appeared in memory.

## Cause

The library followed `MADV_FREE` with `MADV_DONTNEED`, on the guess that advice which permits dropping pages later also
permits dropping them now. Reclaim never drops a page with an extra reference, but `MADV_DONTNEED` unmaps it, and the
transfer then writes to a page that the program no longer sees.

## Fix

The advice no longer reaches the kernel for pooled memory. The client stages the range, which `UFFDIO_MOVE` refuses for
pinned pages, and discards what is then staged or stored. While the process may do direct I/O that pins no pages, it discards
only stored pages.

Ignoring the advice would also have been correct, but the freed content would have been compressed and kept.

## Cost

One move and two checks for direct I/O per 2 MiB of the advice.

## Tests

`madv_free_drops_all_pages_but_the_pinned_ones` in `tests/run/plain_memory.rs` fails on c2a0c93.
