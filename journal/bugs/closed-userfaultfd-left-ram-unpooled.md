# QEMU's snapshot probe left RAM unpooled

## Symptom

An independent model tester of QEMU guests found that RAM stayed unpooled after the capability `background-snapshot` was
switched on and off.

## Cause

QEMU registers its RAM with a userfaultfd and closes it without `UFFDIO_UNREGISTER`. If the library looked in between, it
never looked again.

## Fix

A range that another userfaultfd has is checked again, after 50 ms and then at doubling intervals of up to 10 s. The first
version always waited for 10 s, which left a guest unpooled for that long after each probe.

## Cost

One read of `smaps` per range and interval.

## Tests

`memory_is_pooled_again_after_the_program_closes_its_userfaultfd` in `tests/run/plain_memory.rs` fails on c2a0c93.
