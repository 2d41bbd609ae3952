# A core dump has zeros for evicted pages

## Symptom

A model found it while it probed the kernel for the design. The dump of a pooled program has the resident pages, and zeros for the others. Open.

## Cause

Read in Linux 6.12.124: `coredump_wait` stops all other threads, and so the client's workers, before the dump begins. `handle_userfault` fails at once for a task with `PF_DUMPCORE`, so no other process can serve the fault either.
`dump_user_range` then leaves a hole in the file. A page must therefore be back before the fatal signal takes effect.

## Attempt

The library installed handlers for seven signals that dump core. Each restored all memory and raised its signal again. A program with 256 MiB ran on a budget of 96 MiB.

| End of the program | Pages in the dump, of 65,536 | Peak RSS |
|---|--:|--:|
| `abort` | 65,536 | 261 MiB |
| A seccomp filter kills it | 14,336 | 80 MiB |
| `SIGSEGV` while that signal is blocked | 13,826 | 80 MiB |

So the handlers help only for some crashes, and those then exceed the budget by up to the size of the guest, which one VM must not do to the others. The attempt was undone.

## Tests

`known_issue_a_core_dump_has_zeros_for_evicted_pages` in `tests/run/core_dumps.rs`. It needs a `kernel.core_pattern` that names a file in the working directory, and no hard `RLIMIT_CORE`.
