# A memory error in a segment ended every start of the service

Found by a model's [review of what can end the service](service-panic-review.md), and then reproduced in an emulated host with `MADV_HWPOISON`.

## Symptom

The service died of `SIGBUS` as soon as the segment's holder had reconnected, and would have at each start until that VM exited. The VM needs none of those bytes.

## Cause

The service maps the fingerprint table of each segment. The kernel keeps a poisoned page in a memfd, and fails each access to it.

## Fix

Before it maps a table, the service reads one byte of each page, which fails with an error instead. It then ignores that segment, and its holder keeps it.
A base is already read whole before it is mapped.

## What remains

An error in a table or a base that is mapped already still ends the service once, and systemd starts it again. A handler could map zeros over the page, which
the index tolerates, but it would have to tell those mappings from the heap without a lock. It was not built.

## Cost

One system call for each 512 pages of a segment.

## Test

`kernel/memory_errors.rs`: `service_restarts_beside_a_poisoned_fingerprint_table`. It takes a page of the machine out of use, so CI does not run it:

```sh
tools/emulated-host/run env COLDPOOL_TEST_EMULATED_HOST=1 target/debug/deps/kernel-HASH --ignored poisoned_fingerprint
```
