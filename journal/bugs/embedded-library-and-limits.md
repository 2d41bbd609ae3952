# The embedded library exceeded RLIMIT_FSIZE

## Symptom

An independent model tester of the clients found that `coldpool run` died of `SIGXFSZ` under a small limit, and that a child
which closes all descriptors prints a loader error after `execl` or `posix_spawn`.

## Cause

The limit applies to the memfd that holds the library. Only the `execv` functions removed a library that cannot be loaded from
`LD_PRELOAD`.

## Fix

`run` raises the limit while it writes, or names the remedy if it may not.

`posix_spawn` and the `execl` functions now remove the library too. Stable Rust cannot define a variadic function, so on x86-64 a
few instructions turn the arguments into a list. `system` and `popen` remove it from the program's own variable, since they take no environment.
The message remains for `execl` on other architectures, and if a file action of `posix_spawn` closes the descriptor. It does no harm, and does not occur with an installed library.

Another model tester found that these functions then needed 20 KiB of stack, and waited for the loader's lock. They now make their lookups
when the library is loaded, and copy the environment only if they must, into 1.5 KiB if it fits.
`a_thread_with_the_smallest_stack_can_spawn_a_helper` in `tests/run/forking.rs` checks the stack.

## Cost

None.

## Tests

`a_file_size_limit_and_the_descriptors_of_a_script_are_left_to_the_program` and
`a_helper_that_cannot_load_the_library_starts_without_an_error` in `tests/run/host_process.rs`.
`a_shell_that_cannot_load_the_library_starts_without_an_error` covers `system` and `popen`.
