# `base build` included its own previous output

Found by a model review of the command, and then reproduced.

## Symptom

With the output inside an input directory, each build had another digest and was larger: 9 pages instead of 4 in the second.
Pages of a file that had been withdrawn from the inputs could stay in the base, in their compressed form.

## Cause

The existing base was read like any other file.

## Fix

The inode that the output replaces is left out of a directory. A base that is named as an input was always refused, and still is.

## Cost

One more `stat` per file.

## Test

`operator/base_inputs.rs`: `previous_output_among_the_inputs_does_not_enter_the_base`.
