# The benchmark of many VMs

A host's limit on pids bounds its VMs, and `coldpool run` adds threads and a helper process to each. `coldpool-sim many-vms` (`7004bda`) counts them; [the manual](../docs/benchmarks.md#many-vms) has its method.

The exit helpers are orphans, so the benchmark becomes a child subreaper and counts all of its children. A starting VM's threads are polled, which can miss one that lives for less than a few milliseconds.

## Release 0.3.0

`many-vms --vm-count 500`, with real pages, on 4 cores of a loaded AMD EPYC machine with Linux 7.3. It is one run, and every byte was correct. The default of 3,000 VMs was not run, since the machine had 32,768 pids.

The pool adds **8 tasks to an idle VM and 20 to a starting one**, the exit helper included.

| Phase | Time, s | CPU of the VMs and helpers, s | Host memory per VM of 8 MiB, MiB |
|---|--:|--:|--:|
| Start and fill | 10.3 | 25.9 | 9.7 |
| Evict | 26.3 | 20.3 | 4.5 |
| Idle | 15.0 | 1.5 | 4.5 |
| Restart the service | 0.46 | 0.45 | 4.5 |
| Verify | 15.7 | 62.5 | 11.1 |
| Evict again | 19.7 | 17.5 | 4.6 |
| Verify without the service | 14.4 | 56.7 | 11.2 |
