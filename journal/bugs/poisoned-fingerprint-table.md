# A memory error in a segment or a base ended the service

Found by a model's [review of what can end the service](../service-panic-review.md), and then reproduced in an emulated host with `MADV_HWPOISON`.

## Symptom

The service died of `SIGBUS` at its next access to the page. For a segment, it died again as soon as the holder had reconnected, and would have at each start
until that VM exited. The VM needs none of those bytes.

## Cause

The service maps each base, and the fingerprint table of each segment. The kernel keeps a poisoned page in a memfd, and fails each access to it.

## Fix

Before it maps a table, the service reads one byte of each page, which fails with an error instead. It then ignores that segment, and its holder keeps it.
A base is already read whole before it is mapped.

That first fix left the errors in files that are mapped already. For those, a `SIGBUS` handler maps zeros over the page, which the index and the encoders tolerate
like any other damage. It asks the kernel with `PROCMAP_QUERY` whether the address is in a read-only mapping of such a file, so it needs no table and no lock.
Within 200 ms the service stops offering the segment, or retires the base's copy and loads a new one. Worker threads blocked all signals, and now unblock this one.

An error in the service's heap, stack or code still ends it, as it ends any process, and systemd starts it again.

## Cost

One system call for each 512 pages of a segment, and one descriptor. A damaged segment is not compacted again.

## Test

`kernel/memory_errors.rs`: `memory_error_in_a_mapped_fingerprint_table_does_not_end_the_service` and `memory_error_in_a_mapped_base_makes_the_service_load_it_again`
die of `SIGBUS` without the handler. `memory_error_in_writable_memory_ends_the_service` shows that it hides nothing else. They poison the mapping with `UFFDIO_POISON`,
and on request the real pages of an emulated host. `service_restarts_beside_a_poisoned_fingerprint_table` runs only there:

```sh
tools/emulated-host/run env COLDPOOL_TEST_EMULATED_HOST=1 COLDPOOL_TEST_HARDWARE_POISON=1 target/debug/deps/kernel-HASH --include-ignored memory_errors
```
