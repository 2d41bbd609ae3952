# A program with file capabilities gave its memory to KSM

## Symptom

An independent model tester of `coldpool run` found that such a program never connected, without any message.

## Cause

The loader ignores a preloaded path when a program gains privileges, also by set-user-ID and set-group-ID.

## Fix

`run` refuses such a program unless it has `--allow-unpooled`, and names ambient capabilities as the remedy. It cannot see
through a wrapper.

## Cost

A command line that used to start outside the pool now needs that option.

## Tests

`a_program_that_would_ignore_the_library_needs_allow_unpooled` in `tests/run/host_process.rs` fails on c2a0c93.
