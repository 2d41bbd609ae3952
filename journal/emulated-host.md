# KVM guests in an emulated host

## Problem

No available machine has VMX or SVM, so no guest had booted under KVM. QEMU's TCG emulates SVM with nested paging, and a
Debian 13 host inside it can load `kvm_amd`. But guests there crashed or hung with and without coldpool. A check that
retries hides failures of the product, so the causes had to go.

## The emulator's races

| Race | Needs | Evidence |
|---|---|---|
| A CPU runs a stale `int3` after the kernel has patched its own code | A thread for each CPU | Toggling `kernel.sched_schedstats` under load on 3 CPUs crashed 6 of 6 hosts, one of them during its boot. With one thread for all CPUs, two hosts survived 893 and 1,105 toggles |
| `cpu_clear_ignne` rewrites `hflags2` of CPU 0, which holds SVM state, from any CPU without a lock | A thread for each CPU | Read in QEMU's source |
| `VMRUN` delivers an injected interrupt and leaves `exception_index` set. A kick that brings no interrupt delivers it again, even with interrupts disabled | Several CPUs; with one thread, each CPU's interrupt kicks all of them | 8 of 8 boots of an unpooled or not yet evicted guest hung, with QEMU 7.2 and 10.0 as the emulator. The stack of one had the timer interrupt waiting for the timekeeping lock with interrupts disabled. The cause is read in the source |

The first guess was that `thread=single` is enough. It removes the first two races and makes the third certain. A newer QEMU and
pinning the guest to one CPU changed nothing.

**One emulated CPU** removes the cause of all three: nothing runs beside it, and every kick comes with an interrupt. By the source, a kick that
lands between two adjacent loads of the CPU loop could still repeat an interrupt; no run has shown that. `no_timer_check` and `tsc=reliable`
turn off the boot checks that compare timers. The cost is that the two vCPUs and the client's threads interleave by preemption and never run at
the same instant.

## Making postcopy fail

The check had to fail with `ff33910`, which registers a region again while QEMU discards pages, and so fills the new holes.

| Scenario | Runs that found the defect |
|---|---|
| Switch to postcopy after the first pass, by polling | None: in 3 of 3 runs precopy completed first |
| A relay meters the stream, so the second pass always has scattered dirty pages | 0 of 2 |
| The relay also spreads the discard commands over seconds | 0 of 8. A trace showed a window of about 4 ms, in which one CPU does not switch threads |
| The same without huge pages, with and without `SCHED_FIFO` for QEMU | 1 of 8 |
| The whole destination process is swapped out first | 0 of 6. QEMU slowed down so much that the registration ended before the first discard |
| Only its guest RAM is swapped out, and each piece of the stream waits until the last was read | 3 of 5 |

The client's thread now waits for the disk inside the window, and QEMU runs meanwhile.

The program of `23525fb` passed 20 runs in a row, five at a time on a loaded machine, in 198 to 241 s each.

An earlier order of the steps found another defect: an `evict` that the service's death interrupted was counted as the answer to the next one.

## The kernel tests

They run no guest, so only the first race applies.

| Emulator | `discards_that_race_eviction_and_restoration...`, on a loaded machine |
|---|---|
| One thread | Over 120 s |
| One thread with `-icount shift=0`, so that clocks count instructions | Over 130 s. No timeout depends on the machine's speed, but every spinning thread costs its whole time slice |
| A thread for each CPU | 43 s |

Threads won: they are faster, and only they run the tests' races in parallel. The host boots and loads its modules on one CPU, which is when
it patches most of its code. A crash with `int3` remains possible, so this command is not in CI.

Two kinds of test depended on speed. `late_duplicate_faults_never_undo_an_increment` needed an eviction to finish within 3 ms; now every fourth
eviction excludes the increments. Races with eviction had one timeout for hundreds of rounds; now each round has it. The tests of `huge_pages` run outside
forced reclaim, which split their huge pages before they began.

The first full run passed 175 of 181 tasks. Three tests had one timeout for hundreds of MiB of faults, one needed 16 GiB of RAM, and one
awaited a collapse under forced reclaim. One host died of a double fault right after a `CMPXCHG16B`, with most of a pointer in its flags
register, so the emulated CPU no longer has that instruction. `thp_fault_alloc` was the wrong counter: on 6.12 the client gets huge pages by collapse.

A run of `34e2a1a` with eight hosts on 20 busy cores passed 186 of 193 tasks, and one of `0f84d6f` with six hosts on 24 idle cores 191.

| Failure | Cause |
|---|---|
| The fault round: a final read exceeded 120 s | Probably speed, but not traced. The same seed's read took 53 s in the second run, with the same limit |
| Four tests exceeded a timeout | Forced reclaim makes a fault ten times slower: one test took 60 s without it and 641 s with it. The timeouts now bound smaller steps |
| A collapse was never seen, in 6 of 84 further runs | The guess was a failed `MADV_COLLAPSE`, but every call succeeded. The test left the other pages cold, so the next probe could split the huge page before it was counted |
| `EBUSY`, probably from sealing a test's memfd during a swap-out | Sealing now retries |
| A frozen disk answered | The test's own timer had thawed it after 60 s |
| Only two of four disk reads overlapped, in 11 of 64 further runs | **A defect of the client.** Idle fault workers held the workers' memory, and nothing started a disk worker after their exit. It did not recur in 469 runs with the fix |
| The same test hung in its set-up, in about one run of 200 | The eviction took two requests, and the mock service answered one. Other tests with a mock service still assume one |

`bb1392d` passed 193 of 194. A new bound, three times a healthy host's time for the rewrite, had failed: beside a damaged disk the rewrite took 60 s against 8 s, and further runs showed that it is CPU-bound.
A bound on the time beyond the VM's CPU time would accept a busy retry, as a review found. So a rewrite that exceeds 30 s must also stay within twice a healthy host's without readahead. In the emulator that second bound is loose.

`24f4b89` failed three of 176 tasks, with three hosts on nine cores of a saturated machine. The run was ended after 50 minutes, when three more tasks had been running for 9 to 28 minutes; their hosts were still swapping.

| Failure | Cause |
|---|---|
| Two evictions ended early | Probably `EBUSY` from sealing a segment, which ends an eviction. Eight traced runs did not reproduce it. The service now retries for up to 3 s. That blocked its event loop, so since `d8b13d4` a thread of its own seals |
| Hot memory did not regain its huge pages | Refaults slowed a pass to 3 to 25 s, at a threshold of 1 s, so the memory kept turning cold. The test now derives its threshold from such a pass. [Scan detection](running-guests.md#detecting-scans) ended that cycle only slowly, and counting prefetched pages did not help. The earlier backoff was not run under that load |

`1bed4d4` passed 194 of 195 with six hosts, in 35 minutes. In the other task the test passed, and then its runner, which has no client, got `EFAULT` from writing its log to 9p.
`netfs_perform_write` does not retry if reclaim unmaps the source buffer. Logs now go to the host's own disk first, and that task passed alone, as did the three tests that were tightened afterwards.

`7f50522` passed 294 of 298 with five hosts, in 33 minutes on a loaded machine.

| Failure | Cause |
|---|---|
| A test's handler of `SIGABRT` never ran | Probably Debian 13's `abort`, in a thread that blocks the signal. The test now holds the abort by a seccomp filter, and passes there |
| `mkfs.xfs` was missing | The image now has it |
| A retired base took a domain 2 MB above its quota | **A defect of the service.** It did not recur in 2 emulated and 20 native runs. Reading found two causes, which the budget model now shows |
| Transfers of huge pages exceeded the allowance by 2 MB | Probably an overdraft after 1 s, while a slow transfer still held the pin reserve. That delay is now 10 s |

A run of `77c9560` at a load average near 250 was ended after 135 of 410 tasks, of which ten had failed. A second run with less load repeated nine of them, and eight passed.

| Failure | Cause |
|---|---|
| The fault round: a thread counted as blocked | Probably starvation: the reported thread had run for 6 s and waited for a core for 152 s. It was not repeated |
| `vm_at_its_address_space_limit_spills_and_starts_a_disk_worker`, in both runs | Probably speed: samples of its threads showed steady progress. On a saturated machine it also exceeded 300 s, twice |
| Six timeouts, an eviction that ended early and a refused VM | Not traced. All passed in the second run |

An earlier run had found [a defect of the client](bugs/reused-descriptor-deadlocked-a-freeze.md). The tests of a freeze now pass on 6.12.

## The checks and their cost

Guests have run under KVM only in an emulated host: QEMU's TCG emulates AMD SVM with nested paging, and in it Debian 13 runs Linux 6.12
and QEMU 10.0. These commands need root and the packages in `.ci/apt-packages`, but no `/dev/kvm`. The first one to run builds the host's
image, which takes two minutes and 1 GiB in `~/.cache/coldpool`.

| Command | What it runs |
|---|---|
| `tools/check-kvm-guest` | A Linux guest with two vCPUs verifies and rewrites its pages through idle eviction, a dead service, precopy and postcopy from an evicted source, and a service that is killed during evictions. KVM must deliver asynchronous page faults. It takes about four minutes on one core, and is part of `.ci/run` |
| `tools/check-microvm COLDPOOL DIRECTORY` | The same guest under the builds of Firecracker and Cloud Hypervisor in that directory: eviction, a dead service, the balloon and a snapshot |
| `tools/check-debian-kernel [PATTERN]` | The kernel tests and a fault round, on two NUMA nodes with swap, huge pages, compaction and NUMA balancing. It fails unless the kernel's counters show each of them at work, and needs 16 idle cores. With `HOST_COUNT=6` it takes about 35 minutes on 24 |
| `tools/emulated-host/run COMMAND` | Any command, optionally with NUMA nodes and empty disks |

The guest's host has one CPU, because [the emulator has races](emulated-host.md) with more. The vCPUs and the client's threads
therefore preempt each other, but never run at the same instant. Hardware virtualization, Intel's VMX, nested guests, vhost and VFIO are not tested.
