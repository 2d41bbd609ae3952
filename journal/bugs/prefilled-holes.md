# The API mapped untouched pages

Found by an independent model tester of the C API.

## Symptom

After a region was unregistered, pages that nothing had touched did not fault on the program's own userfaultfd. A postcopy guest would read zeros.

## Cause

Readahead mapped pages ahead of a sequential writer. Only `coldpool run` turned that off.

## Fix

Holes are preserved by default. Dropping such pages at the unregistration cannot work: they look like pages that the guest has filled with zeros.

Without huge pages, each first touch through the API is now a fault, as under `run`. A Rust program can clear `preserves_holes`.

The new default exposed a second bug. A slow reader of untouched memory asked for allowance, because its zero pages raised the pressure
threshold with each report. The threshold now leaves them out.

## Tests

`explicit_restores::unregistering_leaves_untouched_pages_absent` and `zero_pages::reading_untouched_memory_neither_spills_nor_asks_for_allowance`
