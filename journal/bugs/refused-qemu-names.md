# coldpool run refused names that QEMU accepts

## Symptom

An independent model tester of `coldpool run` found that some values of `-name` kept a VM from starting.

## Cause

The name in the status was taken as it was, and must have 1 to 255 bytes and no control character.

## Fix

A derived name has such characters replaced and is cut at the limit. An empty one gives way to the program's file name.
`--name` is still checked.

## Cost

None.

## Tests

`a_name_that_only_qemu_accepts_is_made_valid` in `commands/run.rs`.
