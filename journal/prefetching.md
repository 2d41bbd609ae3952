# Prefetching

## Problem

In the [full-host job](where-the-time-goes.md), waking up and reading took 12 times their limits. Three mechanisms overlapped: [readahead](readahead.md) after four sequential faults,
[windows of 64 pages](wake-up-prefetching.md) around clustered faults, and two detectors of a [read-only pass](kept-references.md). All restored on other threads, so each guess cost two handoffs on cores that had none to spare.
