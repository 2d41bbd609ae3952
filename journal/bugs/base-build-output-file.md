# `base build` left a hidden file when interrupted

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

Ctrl-C left a partial file, by default on the spill disk. Under umask 077, the finished base was unreadable for the service.

## Cause

The output was a named temporary file, whose mode the umask reduced.

## Fix

The output has no name until it is complete, and gets its mode explicitly.

## Cost

On a file system without `O_TMPFILE`, the finished base is copied once.

## Test

`operator/base_inputs.rs`: `killed_build_leaves_no_file`, `base_is_readable_whatever_the_umask`. Each fails at c2a0c93.
