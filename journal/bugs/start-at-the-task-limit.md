# A VM that started at the limit on tasks never joined

Found in a boot storm of 1,300 VMs under `coldpool run`, in a pids cgroup.

## Symptom

VMs whose client could not create a thread had not joined a minute later, and the service did not know of them.

## Cause

The library took every failure of the client's start for permanent. Worse, if only the first attempt failed, the second one, which is meant for a process
without the privilege for kernel faults, left a client that never pools. A failure of the registration thread was retried only when the program changed its memory.

## Fix

A failed system call now schedules another attempt, after 20 ms at first and after 1 s at most. A starting VM waits 1.5 s for them, so that it can still be overcommitted after a short shortage.
Meanwhile the library reports the advised memory over a connection that needs no thread and one descriptor, and the service charges it as unpooled.
After the wait, that connection asks for the full size with `AdmitUnpooled`, and a refusal ends the VM with status 75. A client that can never start, as without any
access to a userfaultfd, takes the same path at once; before, the service did not even know of such a VM.

Without any free task, nothing of the library runs once the advice returns. Three designs:

| Design | Why not, or how far |
|---|---|
| A timer signal | `pthread_create` is not async-signal-safe, and the program would see `EINTR` |
| Hold the advice until a task is free | A VMM needs a task for its vCPU anyway. But a single-threaded program under a lasting limit would never start, so the wait ends after 30 s |
| Try again in the event loop | Chosen for the time after that, on the advising thread only, since another thread's seccomp filter may forbid `clone`. Trying only on entry to `ppoll` missed an idle loop, and VMMs that use `epoll_wait`. The library now divides the timeout of these calls at each attempt, and also tries at `KVM_RUN` |

Retrying exposed three more faults. A keeper thread that did not start left the exit helper a thread that watched for ever, so each attempt would have taken one more task.
The helper dropped a client for which it could not start a thread; it now watches that client itself until it can. And each attempt raised the soft `RLIMIT_NOFILE` again.

## What remains

A program that has no free task for 30 s, and then has neither an event loop nor a vCPU on the advising thread, stays unpooled and charged.

## Tests

`run/task_limits.rs`.
