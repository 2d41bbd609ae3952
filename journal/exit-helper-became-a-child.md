# The exit helper became a child of the program

## Symptom

An independent model tester of `coldpool run` started a supervisor as process 1 of a container, and as a subreaper. It waited for all
its children, and never exited after QEMU. With `SIGCHLD` blocked, a program also started with that signal pending.

## Cause

The [exit helper](vhost-sent-zeros.md) is orphaned on purpose, and the kernel gave it to the nearest reaper, which was the program. The
helper waits for the program's end.

## Fix

`run` is no subreaper while it starts the helper, and takes the signal afterwards. It starts no helper if its children enter another pid
namespace, or as process 1 of a program other than QEMU. QEMU keeps the helper, since it does not wait for unknown children.

## Cost

Without the helper, vhost-net can send zeros after a kill. `known_issue_a_supervisor_that_is_process_1_gets_no_exit_helper` shows that
it is absent.

## Tests

`a_program_that_adopts_orphans_has_no_child_and_keeps_its_signals_and_namespace` in `tests/run/forking.rs` fails without the fix.
