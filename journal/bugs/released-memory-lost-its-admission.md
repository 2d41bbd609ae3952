# A guest lost its admission during a postcopy migration

Found by an independent model tester of the clients, with QEMU.

## Symptom

A guest of 640 MiB was admitted in a budget of 400, and received a postcopy migration. Meanwhile another VM was admitted. The first guest's RAM was then refused for good,
and the host used 600 MiB. A background snapshot did the same.

## Cause

The RAM leaves the pool while QEMU has its own userfaultfd on it. The service forgot the admitted size, and reserves nothing for untouched unpooled memory that does not fit in RAM.

## Fix

The service remembers the largest size that it has admitted for a client. As far as that memory is reported as unpooled, and for 3 s afterwards, it counts toward `max_overcommit` and
the disk, also in the ledger. Its return is no growth, so neither limit refuses it. No client changes.

## Cost

Such memory counts for 3 s after it is unmapped. Another VM can still be admitted between the release and its report; both are then pooled, above `max_overcommit`.

## Test

`kernel/released_memory.rs`: `memory_that_leaves_the_pool_counts_toward_max_overcommit_until_it_is_unmapped`, which fails without the fix.
