# Uncharged memory after splits and `MCL_FUTURE`

Found by independent model testers of the client and of `coldpool run`.

## Symptom

An untouched 4 GiB VM took 487 MiB after 400 ascending splits. After `mlockall(MCL_FUTURE)`, a registration doubled a VM's memory.

## Cause

`Vec::split_off` leaves the head its capacity, so each split kept a whole chunk table. The staging area was unlocked and cleared, but
only after `mmap` had populated it.

## Fix

A split shrinks the head. A staging area is mapped with `PROT_NONE`, which the kernel does not populate, and becomes accessible after
`munlock`. The 48 MiB from which a fault worker takes huge pages had the same flaw, and get the same fix. It costs two system calls per
such mapping.

## Tests

`region_splits::ascending_splits_keep_no_copies_of_the_chunk_table` and
`region_splits::registration_after_mcl_future_does_not_populate_the_staging_area`
