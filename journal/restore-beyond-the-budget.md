# A fork or another userfaultfd restores RAM beyond the budget

## Symptom

A model that reviewed the code found it. Under `run`, a VM with 128 MiB on a budget of 96 MiB exceeds that budget when it
forks without `MADV_DONTFORK`, or registers its RAM with its own userfaultfd.

## Cause

The client serves neither the child's faults nor those of the other userfaultfd, so it restores every page first. If the
service grants no memory, `exempt_bytes` lets the restore exceed the allowance.

## Status

Open; no fix was attempted. A fork handler cannot make `fork` fail, and a child without the restore loses its memory. Failing
`UFFDIO_REGISTER` would fail the snapshot or migration that needs it. The restored pages count as unpooled memory.

## Tests

`known_issue_a_fork_or_another_userfaultfd_restores_beyond_the_budget` in `tests/run/forking.rs`.
