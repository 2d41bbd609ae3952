# A memory error in a staged page killed the VM without a message

Found by an independent model tester of the request record.

## Symptom

The kernel took a staged page offline, and the guest never accessed it. At the next eviction or spill the process died of `SIGBUS`, with nothing on standard error.

## Cause

The client reads staged pages with plain loads, in threads that block signals.

## Fix

Before it copies or compares staged pages, the client populates them for reading, which gives `EHWPOISON` instead of a signal. Such a page is reported and poisoned like any that is lost.
That costs one `madvise` per run of pages.

An error that the kernel learns of only by the client's own load, or between the copy and its validation, still kills the process, as one in any other memory of a VMM does.

## Tests

In `memory_errors`: `eviction_skips_a_damaged_staged_page_and_only_its_access_fails` and `spilling_skips_damaged_staged_pages`. The comparison of clean pages has the same call, and no test.
