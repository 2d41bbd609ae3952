# One damaged fingerprint crashed the service

Found by an independent model tester of isolation, at c2a0c93.

## Symptom

After one bit of a shared segment's fingerprint table had changed and its holder had exited, the next eviction of that page made the service panic.

## Cause

The index stores no keys, and finds a segment's entries by hashing its fingerprints again. A changed one no longer led to its entry, which then named a closed file.

## Fix

The index counts each file's entries. If a removal finds fewer, it rebuilds the tables without that file.
Only tolerating the stale entry would have leaked it, and let it name another file once the position was reused.

[A memory error that the kernel detects](poisoned-fingerprint-table.md) is different: reading such a page of the mapped table raises `SIGBUS`.

## Cost

One rebuild of the domain's index for each damaged segment.

## Test

`operator/service_faults.rs`: `damaged_fingerprints_leave_no_entry_in_the_index`. It fails at c2a0c93.
