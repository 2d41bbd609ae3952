# mremap failed after a reverted mprotect

## Symptom

An independent model tester of `coldpool run` found that `mremap` gave `EFAULT` on RAM of which a part had been protected and
unprotected before its first touch.

## Cause

The released part was a mapping of its own when it got its first page, and so its own `anon_vma`. The kernel never merges
such neighbours, and `mremap` cannot grow more than one mapping.

## Fix

Before it changes a mapping, the client makes the kernel allocate the `anon_vma`, which all later parts share. A
`UFFDIO_CONTINUE` that fails does that without mapping a page.

## Cost

One `ioctl` per registration.

## Tests

`a_mapping_can_grow_after_a_part_was_protected_before_its_first_touch` in `tests/run/plain_memory.rs` fails on c2a0c93.
