# One test could confine all later ones to its core

Found by the developers, in a full run of the tests.

## Symptom

Six tests with QEMU guests exceeded their timeouts, while 13% of the machine was idle. The first guess was the machine's load. But every guest had the affinity of one core.

## Cause

One long-lived thread of the testbed spawns all children. It starts at the first spawn, and inherited the affinity of that caller.
Two tests confine themselves to one core, and one of them came first.

## Fix

That thread takes the main thread's affinity. No test shows it, because it depends on the order of tests in one process.
