# The embedded library exceeded RLIMIT_FSIZE

## Symptom

An independent model tester of the clients found that `coldpool run` died of `SIGXFSZ` under a small limit, and that a child
which closes all descriptors prints a loader error after `execl` or `posix_spawn`.

## Cause

The limit applies to the memfd that holds the library. Only the `execv` functions remove a library that cannot be loaded from
`LD_PRELOAD`.

## Fix

`run` raises the limit while it writes, or names the remedy if it may not. The loader's message remains: stable Rust cannot
define the variadic `execl`. It does no harm, and does not occur with an installed library.

## Cost

None.

## Tests

`a_file_size_limit_and_the_descriptors_of_a_script_are_left_to_the_program` and
`known_issue_a_helper_of_execl_that_cannot_load_the_library_prints_an_error` in `tests/run/host_process.rs`.
