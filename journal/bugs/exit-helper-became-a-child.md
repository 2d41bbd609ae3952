# The exit helper became a child of the program

## Symptom

An independent model tester of `coldpool run` started a supervisor as process 1 of a container, and as a subreaper. It waited for all
its children, and never exited after QEMU. With `SIGCHLD` blocked, a program also started with that signal pending.

## Cause

The [exit helper](vhost-sent-zeros.md) is orphaned on purpose, and the kernel gave it to the nearest reaper, which was the program. The
helper waits for the program's end.

## Fix

`run` is no subreaper while it starts the helper, and takes the signal afterwards.

A first fix started no helper as process 1 or after `unshare --pid`, which brought the zeros back there. Now:

| Case | How the helper starts |
|---|---|
| `run` is process 1 | As a direct child without an exit signal, which `eligible_child` hides from `wait`. Reparenting and `execve` both reset that signal to `SIGCHLD`, so the child serves from the copy of `run` |
| Children enter another pid namespace | `run` joins its own namespace for the `fork`, and returns to the other afterwards. One without a process cannot be opened, so `run` replaces it with a new one |

## Cost

A supervisor that waits with `__WALL` until it has no child still waits for the helper. `pidns_install` needs `CAP_SYS_ADMIN` over the namespace to be joined, so after
`unshare --user --pid` without `--fork`, `run` warns and starts no helper.

## Tests

`a_program_that_adopts_orphans_has_no_child_and_keeps_its_signals_and_namespace` in `tests/run/forking.rs`.
`a_remote_read_fails_after_the_exit_of_a_vm_whose_supervisor_is_process_1` and `children_of_the_program_start_in_the_pid_namespace_that_preceded_run` in `tests/run/exit_helper.rs`.
