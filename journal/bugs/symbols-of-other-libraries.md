# Programs with their own mmap or allocator crashed

An independent model tester of the clients found both bugs.

| Symptom | Cause | Fix |
|---|---|---|
| Under two nested `coldpool run`, or with an `mmap` that calls `syscall`, as tcmalloc's does, the first `mmap` overflowed the stack. c2a0c93 ran | The interposed `syscall` called `mmap` by its exported name, and so reached the first definition, which called `syscall` | The functions that `syscall` calls are [private](protected-symbols-make-the-loader-warn.md) |
| With jemalloc before the library, the first advice ended in `free(): invalid pointer` | Link-time optimization inlined the interposed `free` into the library's own calls. It passed the program's `malloc` blocks to the next allocator | `free` and `realloc` are never inlined |

`-Bsymbolic-functions` was rejected for the first, because it binds every `free` of the library locally, which is the second bug.

## Cost

None. The library does not see the `free` of an allocator that precedes it, so such a program must not advise heap blocks.

## Tests

`a_program_is_pooled_under_two_nested_launchers` and `an_earlier_library_can_define_the_allocator_and_mmap` in `tests/run/other_callers.rs` fail without the fixes.
The second bug shows only in a release build.
