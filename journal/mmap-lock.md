# Faults during a balloon's `madvise`

## Problem

While one thread discarded 256 MiB with `MADV_DONTNEED`, another thread's sequential faults on evicted pages
stalled until the call returned. Scattered faults did not. The difference was readahead, which starts its
workers on demand, and `pthread_create` needs the mmap lock for writing.

## Options

The test reads 64 consecutive evicted pages once the discard's event has been read. The `madvise` took 53 to
75 ms. Six alternating runs each, on Linux 7.3, in a debug build.

| Option | Slowest of the 64 accesses |
|---|---|
| The fault thread starts the workers | 47 to 66 ms |
| Another thread starts them | 56 to 64 ms |
| That, and no readahead while a discard may be in progress | 0.33 to 0.38 ms |

The second row was expected to be the fix. `strace` showed why it is not: the fault thread was free and its
`UFFDIO_COPY` returned, but the woken guest thread did not run on until the `mmap` of the other thread had
finished. A retried fault takes the mmap lock for reading, and a reader queues behind a waiting writer. So no
thread of the client may call `mmap` during the discard.

The kernel does not say when a discard ends, so the client assumes 2 µs per page, twice the time measured here.

Permanent workers would avoid `pthread_create`, but cost each idle VM four threads, and they also map huge pages.

## Limits

An `mmap` by the program itself has the same effect, as does a worker that exits during the discard.
