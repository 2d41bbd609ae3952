# RAM with a protection key never left memory

## Symptom

An independent model tester of the clients found that such RAM was admitted beyond the budget, and that its VM was killed
when it filled it.

## Cause

`UFFDIO_MOVE` needs the same protection on both sides, and the staging area has key 0.

## Fix

A mapping with another key is unsupported, so it is charged as unpooled memory, or refused by the APIs.

## Cost

None.

## Tests

`only_the_default_protection_key_is_supported` in `coldpool-linux/src/memory_map.rs`.
