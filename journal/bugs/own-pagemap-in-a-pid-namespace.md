# A pagemap omitted evicted pages in a pid namespace

## Symptom

An independent model tester of the request record ran a program under `unshare --pid --fork`, with the outer `/proc`. Its pagemap showed all 4,096 evicted pages as never populated, so a sparse snapshot lacked them.

## Cause

[Opening the program's own pagemap](evicted-pages-looked-untouched.md) restores its memory. The library recognized that file by the path `/proc/PID`, but `/proc` had the pid of the outer namespace.
The id of a thread, or a procfs at another mount point, missed the comparison too.

## Fix

The library populates and discards a page of its own, and reads that page's entry from the new descriptor after each step. Only the process's own pagemap follows both. After an error, the file counts as its own, so opening any pagemap with `O_PATH` restores the memory too.

It costs about eight system calls for each pagemap that the program opens.

## Tests

`the_pagemap_includes_evicted_pages_in_a_pid_namespace_with_the_outer_procfs` in `tests/run/plain_memory.rs` fails without the fix.
