# `evict` left up to 4 MiB in RAM in a sharing domain

## How it showed

The request record of an independent model tester had `evict` commands that exited with 0 and printed 1 to 6 MiB resident.
In two repetitions, that happened only to VMs with spilled pages or a resident minimum.

## Cause

Spilled pages return to RAM as soon as an eviction has made room, and the eviction takes them from a list. A VM of a sharing domain that is at its minimum
allowance starts no compression of its own, and its control thread emptied that list in each turn. The pages then stayed, up to the resident floor.

The first guess was that the job's spare request buffer left them no memory to return to. Freeing it did not make the test pass.

## Fix

The list stays while a job exists.

## Cost

Such an eviction now moves all spilled pages through RAM into the pool, which takes longer, and it fails if the pool has no room for them.
A grant that arrives after the job has ended still lets spilled pages return.

## Test

`eviction_at_the_minimum_allowance_takes_all_spilled_pages`.
