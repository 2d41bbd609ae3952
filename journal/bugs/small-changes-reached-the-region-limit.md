# Many small changes unpooled RAM and made an idle VM spin

## Symptom

An independent model tester of the request record changed 6,000 random ranges of 64 KiB, and undid each change at once. 232 of 300 MiB stayed unpooled, the host used 280 MiB
of a budget of 160, and the idle VM took a core. `status` said "registration is pending".

## Cause

Each call split a region at both ends, and neighbours never merged. At 1,024 regions a split fails, which released the whole region. Each refused piece was retried
every 10 s and read `smaps` twice, so the registration thread never finished a round.

## Fix

- Advice on dumps and access patterns splits nothing, since the client does not depend on it.
- Beyond 128 ranges, adjacent regions with equal properties merge without a restore, and so do adjacent ranges that await their registration.
- The kernel calls a short mapping ineligible for huge pages, so the first version never merged such a piece with its neighbours. Examining only the piece again missed those that
  were registered beside a pending one. Each registration beside a region now examines all regions again.
- While more than 16 changed ranges are due for registration, the next change waits up to 40 ms. Without that, the tester's `mprotect` variant outran the registrations, and still had 184 MiB unpooled 22 s later.
- At the limit of regions, a range is refused before `smaps` is read.

Merging at any number of ranges was rejected: it needs a new staging area, so staged pages move back and their idle time starts again. QEMU never has so many ranges that touch.

## Cost

A merge copies 8 bytes per page under the lock. A program that keeps changing distinct ranges runs at the pace of their registrations.
More than 1,024 ranges that really differ stay partly unpooled, and `status` names the limit. That includes short pieces that `MAP_FIXED` has put among huge pages, if the kernel keeps them as separate mappings.

## Tests

`memory_is_pooled_after_more_small_changes_than_the_client_has_regions` in `tests/run/other_callers.rs`.
