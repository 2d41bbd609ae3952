# A failed log write aborted the service

Found by an independent model tester of the service, at c2a0c93.

## Symptom

With the log on a full file system, or on a pipe whose reader had exited, the service aborted at its next log line. With a full disk, every restart did too.

## Cause

`tracing-subscriber` reports a failed write with `eprintln!`, which panics when standard error fails as well.
Reading the code showed two more forms of the mistake: a log beyond `RLIMIT_FSIZE` raised `SIGXFSZ`, and only the event loop
logged through a thread, so a pipe that nobody read stalled the start, base loading, reloads and the stop.

## Fix

The subscriber writes to a bounded queue, and one thread copies it to standard error and ignores errors. `SIGXFSZ` has a handler.
Turning off the subscriber's own error reports would have fixed only the abort.

## Cost

Lines beyond 8,192 unwritten ones are dropped. A stop waits up to 1 s for the log.

## Test

`operator/service_faults.rs`: the four tests `service_works_with_a_...`. Each fails at c2a0c93.
