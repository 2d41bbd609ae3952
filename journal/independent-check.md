# An independent check of the promises

## Problem

The fault harness was written together with the product, so the two can share a wrong assumption. A model that had written
neither built a second check from the documents: a C program on the public API, a driver that injects failures, and an auditor
that replays each VM's record. It shared no code with the harness and was not kept in the repository. Another such model reviewed
every change since 0.1.0, extended the check, and repeated it; so did a third after `716a98d`, and a fourth after `8964a55`. A fifth wrote a new check for release 0.2,
from the documents alone, because the earlier one was lost. The sections from [Release 0.1](#release-01) on describe the earlier one.
A sixth model wrote [a third check](#after-696b44d), because the second was lost too. So was the third, and none of their results below can be repeated.
The fourth, `tools/independent-check`, is [in the repository](#the-check-in-the-repository).

## The check in the repository

A model wrote it from the user documents and the C header, without reading the product's source or the fault harness. It had read the load of a model tester,
and the method sections of this page in part. The check is smaller than the lost ones; [Testing](../docs/testing.md#the-independent-check) lists what it omits.

| Promise | A violation is |
|---|---|
| P1 | A read of half a page whose digest differs from that of the last write or discard. Loads, stores and direct I/O all count |
| P2 | A guest thread that completes nothing for 5 s, while each outage of the service lasts 7 s. Pauses of the VM, freezes of the disk and the 5 s after a thaw do not count |
| P3 | A segment that VMs of two trust domains hold, although all write some identical pages, or plaintext in the first 4 MiB of a spill file |
| P4 | An exit of the service, or of a VM unless its own spill file was damaged and it reported an address |
| P5 | Anonymous and shared memory of the cgroup above the budget, after 0.5 MiB is subtracted for each guest program |

A run that saw no read, segment, spilled page or refused VM ends with an error. The seed fixes the random choices but not the timing, so runs of one seed differ.

| Build | Runs | Reads | Longest stall | Peak of the budget | Violations |
|---|--:|--:|--:|--:|---|
| `a45ef58` | 4 | 5.4 million | 2.1 s | 93.9% | None. Ten VMs with a damaged spill file stopped and reported the address |
| 0.2.0 | 4 | 3.9 million | 1.9 s | 97.1% | None |

Up to three runs shared four cores. **The check finds none of the bugs of 0.2.0**, so a pass says only that plain use survives these faults.
It does report all eight doctored records of `--self-test`. With real processes, it reported P3 and P5 for a service that had no `isolate_vms` and 32 MiB more budget than the checker assumed.
No bug was planted in the product to test it.

## After `696b44d`

### Method

The method is that of [release 0.2](#release-02), in new code, with these differences:

- The record's unit is half a page, so a write also tests the half that it leaves. Another thread faults on pages while they are discarded.
- The spill disk is a loop device over FUSE, with ext4 or btrfs. Its reads can hang or fail too, and a failed disk is replaced by a reload.
- Two profiles are new: `large`, with about 50 isolated VMs at twice a budget of 2 GiB, and `sparse`, whose slow guests cause rechecks. A traced build of `548bf81` ran 171 of those in 11 of 12 VMs.
- The limits were set before the first run: 5 s for an access, 25 s with a full or failed disk, and 120 s for a pass of all VMs over their memory.

The check reported each of six planted bugs: a kept page of which only half is compared, no spilling without a service, ignored isolation,
ignored authentication of spilled pages, grants that count 1.5 times, and ledger records that are never removed.

### Result

19 runs on `9749040` with new seeds, most with 100 s of failures. Up to five shared 8 cores. They admitted 256 stand-in VMs, failed the service 194 times and the disk 13 times,
killed or paused a VM 238 times, and changed a base 27 times. **Five runs reported a violation:** three for findings below, and two that are attributed to the check's mistakes.

| Promise | Observed |
|---|---|
| P1 | 168 million reads of half a page, none wrong |
| P2 | The longest access took 1.9 s with a healthy or full disk, 2.9 s with a failed one, and 0.7 s beyond a hang. Two passes in `large` exceeded 120 s |
| P3 | 86,266 segments, 25 bases and 3,828 samples of spill files scanned. None had another trust domain's content or, on disk, plaintext |
| P4 | 25 VMs stopped, each with a `coldpool:` line: 4 with a damaged spill file and 21 with a failed disk |
| P5 | The kernel's peak was 98.8% of the budget |
| No leak | No segment, allowance, base, ledger record or descriptor remained, and no thread after 59 calls of `coldpool_close` |
| QEMU 7.2 with TCG | 5 precopy and 5 postcopy migrations, 8 of them with the service killed or paused: 12.7 million reads |
| KVM in the emulated host | One precopy, and one postcopy with the service killed: 249,000 reads. In a third run the full host refused the destination |

Nine more runs on `31f103c`, started by the author of that fix, included QEMU, KVM and the three disk failures. They checked 100 million reads, none wrong, and peaked at 97.7% of the budget.
Two reported symptoms of documented findings below, and were not traced: an overcommit of 2.003, and absent pages after a `restore`.

Earlier runs on `696b44d`, `548bf81` and `e18d5c3` checked over 200 million reads, none wrong. Their longest access with a failed disk took 20.2 s.

### Findings

| Finding | State |
|---|---|
| **A VM that starts while the service is down can lock itself and all new VMs out.** The service charges it as an unknown client. If that fills the budget, it refuses the VM's first `Hello`, which alone would remove the charge. Reproduced with a QEMU of 300 MiB and a budget of 512 MiB | Fixed in `31f103c` |
| A postcopy destination on a full host stayed unpooled, though charged, for over a minute. By the source, admission does not credit the requester's own unpooled memory | Open; seen once |
| In `large`, a pass over 4 GiB exceeded 120 s, once with the service and once without. Two earlier runs did too. No access in those runs took over 3.8 s; the slow disk and saturated cores are the likely cause | Open; not traced |
| `coldpool_evict_range` returned 306 for 300 pages. By the source, a page that returns from the disk is counted again | Open; seen once |
| With the budget exactly full, `coldpool run` started any VM, unpooled and uncharged | Fixed in `37e7e64` |
| `evict` of incompressible pages failed with "the service's segments do not match the VM's pages", in 3 of 6 attempts on an empty host. The client declined a segment that became its largest | Fixed in `13b5707` |
| Isolated VMs stay at 204 segments with a full budget of 2 GiB, and `compact` can take over 90 s | Documented |
| A restored VM spills again on an overcommitted host | Documented |
| A VM that is paused across a restart counts towards `max_overcommit` only with its allowance: 2.24 times were admitted with a limit of 2 | Documented |
| A new `spill_dir` does not help a VM with a page on the failed disk | Documented |

### The check's mistakes

- Concurrent services had the same socket path in different mount namespaces, so each charged the other's VMs as unknown clients.
- One TCG guest died of a double fault right after a `CMPXCHG16B`, with a pointer in its flags, which is [the emulator's bug](emulated-host.md). A run without that instruction passed.
- It reported 890 MiB as leaked on btrfs, where no process held a file, without waiting for a commit. A run that synchronized the file system first passed.
- Its guard against filling the wrong disk refused btrfs, whose `st_dev` is anonymous.
- It applied a healthy disk's limit to VMs that still had pages on a replaced one, and expected `set` not to wait for the VM.
- Two paused VMs died of `SIGHUP` at the moment when the shell that had started their runs exited.
- Three early KVM runs did not finish: the emulator lacked a core of its own for part or all of them.

No second model has reviewed these corrections.

### Changed tests

No test was weakened between `696b44d` and `9749040`. Two earlier changes were compared with their predecessors by mutation, one run each on saturated cores.

| Test | Review |
|---|---|
| The bound beside a damaged disk | **Weaker than the original 30 s.** Both fail when grants are delayed or each fault sleeps 3 ms. Only the original fails when each fault spins 3 ms, also after `548bf81` |
| `hot_memory_regains_its_huge_pages_despite_pages_of_zeros` | As strict. Both fail without the collapse. On Linux 7.3 neither fails without `unshare_page`, also after `548bf81` |

### Not covered

The [earlier gaps](#not-covered) remain, apart from hanging reads, a full btrfs and up to 50 VMs. For QEMU guests, P5 is a lower bound and accesses are not timed.
The unchanged packaged configuration ran without memory pressure. No run was shown to reach the claim at a quota that `da43ea9` changed.

## Release 0.2

### Method

A C program stands in for a VM, either on the C API or under `coldpool run`. It has two regions, mostly unaligned, with or without huge pages, and 1 to 16 threads.
They alternate between idling, skewed accesses, sequential reads, reads of the same pages, clusters that start prefetching, and rewrites. An access is a load, a store, a system call,
direct I/O or a discard. Another thread evicts, unregisters, remaps and changes protections. The VM knows no expected value: it appends a digest of
each write and read to a shared ring, which another process replays against a model of ordinary memory.

A driver kills, terminates and pauses the service and the VMs, and runs the operator's commands. Each run ends with every VM reading, rewriting and reading all memory without a service.
Three runs share 8 cores with Linux 7.3, which saturates them.

| Profile | Host | Further failures |
|---|---|---|
| `packaged` | The packaged configuration, unchanged; VMs of up to 1 GiB | |
| `roomy` | Guests of 0.4 times the budget; an isolating and a sharing domain | Bases are added, replaced, removed, corrupted and truncated |
| `nospill` | 0.85 times, without a disk; a third domain with a quota and no bases | The same, and the ledger is deleted or garbled while VMs are paused |
| `mixed` | 1.5 times; those three domains | The same, and spill files are damaged |
| `tight` | 1.95 times; isolated VMs only | The same |
| `fill` | 1.6 times; two domains | The spill disk is filled while guests write incompressible pages |
| `disk` | The same | It also hangs above or below its file system, fails writes with `EIO`, or is shut down |
| `starved` | 1.9 times | The disk hangs or fails for 45 s while all guests write incompressible pages |
| `paused` | Like `tight` | Bases change, and the service is paused for 7 s in about every 10 |

The same program and auditor also run inside Linux guests with two vCPUs. Those are isolated, overcommitted and use a base, and they migrate by precopy and postcopy
while the service is killed.

With two bugs planted in `7c514a9`, the check reported both within a minute: a kept page that is not compared (P1), and a grant that is sent twice (P5, at up to 198%).

### Result

Twelve runs of 190 s on `14565b4`, with every profile and new seeds. They admitted 217 VMs, failed the service 119 times and the disk 14 times, killed or paused a VM
165 times, and changed a base 86 times.

| Promise | Observed |
|---|---|
| P1 | 117 million reads, none wrong |
| P2 | The longest access took 2.0 s with a healthy or full disk, and 20.1 s with one that fails. With a disk that hangs, the longest lasted as long as the hang |
| P3 | 72,968 segments and bases scanned. None was held in two trust domains or had another one's marker, and every base equalled a built file |
| P4 | 16 VMs stopped, each with a `coldpool:` line: 5 with a damaged spill file and 11 with a failed or hung disk |
| P5 | The kernel's peak was 96.5% of the budget |
| No leak | After all VMs had left, the service held no segment, allowance, retired base or ledger record |
| Operator's commands | Three deviations, which are [open](#open-findings) |
| QEMU 7.2 with TCG | Two guests through 3 precopy and 3 postcopy migrations, 3 of them with the service killed: 2.5 million reads, none wrong |
| KVM in the emulated host, Linux 6.12 | One guest through precopy, postcopy, a dead and a paused service, a new base and a restore: 269,000 reads, none wrong. It never spilled |

Before that, 49 such runs on builds from `7c514a9` to `d185c99` checked 681 million reads. Two more runs with TCG guests and two with a KVM guest passed.
The driver also ran four times on Linux 6.12 in the emulated host, with time limits multiplied by 8, last on `d185c99`. Three passed. In one, on `7c514a9`, two commands
exceeded their 2 s for the service's answer, and an `evict` its 160 s, while the machine was overloaded.

Two earlier findings did not recur. After a lost ledger, P5 stayed below the budget, where it had reached 108% before `80fe347`. And the longest `restore` in the emulated host
took 33 s, where one had blocked for 120 s; the cause of that remains unknown.

### Findings

No run read a wrong byte.

| Finding | Outcome |
|---|---|
| **P2, on `e246976`:** accesses waited up to 9.7 s, until a paused service resumed or was killed | Fixed in `9a6cc3d`. See below |
| With `EIO` from spill writes, accesses waited up to 32 s where the limit is 20 s | Fixed in `5756224`. One later run had 23.3 s, on `e246976` |
| Prefetch windows stayed queued while a VM had no room, and could run after the next eviction. `evict` exited with 0 while up to 112 pages of a parked guest were present. The cause was read from the source and not traced | Changed in `f610a7b`. The symptom still occurs |
| Healthy hosts counted up to five rejected deliveries in five minutes, which raises the alert for faulty RAM. In all eight traced cases the client did not hold a referenced segment | Fixed in `e246976`. One rejection was counted on that commit, and none in the final runs |

In the stalled VM, the timer that ends a fault's wait for the service restarted before it expired, so nothing was spilled. An idle worker exited and freed its buffer, the waiting faults
were resumed, and their backlog spent that memory on a new worker. The first guess was a lost wake-up, because attaching a debugger ended the stall; that only let the timer expire.
The search also turned up a request buffer that could take the last of an allowance (`743386d`). After both fixes, the longest access in the runs on 8 cores took 2.0 s.
On a machine with a load above 100, two accesses took 5.0 and 5.1 s. Neither ended when the service resumed, and their cause is unknown.

### Open findings

- **Compaction on a full, small host.** In three runs with budgets of 400 and 512 MiB, `compact` was still pending after 90 s with all guests parked. In two of them, isolated VMs stayed at
  204 segments and could evict nothing. `918e5d6` addresses the suspected cause and has no test. The nine final runs on overcommitted hosts did not show it, which at that rate proves little.
  Such hosts also lost up to 284 rounds in five minutes because the output exceeded its reservation.
- **`evict` can exit with 0 while pages of a parked guest are present.** The final runs had 18 pages, and 566 above a VM's minimum; `d185c99` had 239. With spilled pages it was up to 1,020. The likely causes, a sparse
  segment that an isolated VM frees and mapped zero pages, were not traced.
- **A misleading error.** Once, on a full host, `evict` failed with "the service's segments do not match the VM's pages", although no delivery was counted as rejected.
- **A full host cannot add or replace a base.** The whole reload fails, because the base must fit beside the VMs.

The check itself was wrong four times:

- It took the pages of a `--min-resident` for an incomplete eviction. 16 MiB is also the size of the prefetch queue, so the first report overstated that finding.
- It reported P5 at 103% once, because a thread of another run had reused the pid of the dead service.
- It expected `evict` to succeed on every idle host. A full one may refuse, and without a disk so may one whose sharing domain has no room for segments.
- It did not accept `-ENOMEM` from `coldpool_connect` on a full host.

After `83591bf`, the service trusts a claimed fingerprint that a base has. In one `mixed` run on `29ada31`, the clients on the C API swapped fingerprints in a third of their
batches. Up to 583 deliveries were rejected, and none of 7.8 million reads was wrong.

### Changed tests

| Commit | Review |
|---|---|
| `80fe347` | `evicted_bytes > 0` also counts filled pages, which need no delivery. `135f578` requires more than those |
| `def81b6` | As strict. Workers send no message and write no ledger record, so a kill in one leaves what a kill in the event loop leaves |
| `c634dc6` | As strict. The scenario still requires a spill |
| `929d745` | As strict. Another test keeps the case of a region that was forked before its registration |
| `0a209cf` | Stricter. The garbage scenarios now fail if no page stays evicted |
| `7732c7a` | One slow attempt waived the condition, so it could pass without prefetching. `9de4354` corrects that. Whether pages arrive in time is no longer tested |
| `8a047f3`, `d861a9f`, `52e27b3` | As strict. Each changes the set-up and keeps the bounds |
| `815ec37`, `121efd3` | As strict about results. Their timeouts, which detect hangs, now apply to smaller steps |
| `432b3b3` | As strict. A round must still exercise every mechanism, and may take four times its failures to do so. No limit of a promise changes |

### Not covered

- Hardware virtualization, vhost, VFIO, libvirt, systemd, socket permissions and VMs that do not run as root.
- Corrupt segments or bases in RAM, disks whose reads hang, and spill disks with a file system other than ext4.
- More than about 20 VMs on one service, VMs above 1 GiB, and mixed releases.
- P5 is sampled from `/proc` about twice a second, so it misses short peaks and kernel slab. It leaves out the VM's own 0.6 to 1.5 MiB, and the 4 MiB region while that may be unpooled.
  It is not measured for QEMU guests.
- After `EIO` from its disk, any VM may stop with a `coldpool:` line. The check does not know which of them had pages there.

## Release 0.1

Four seeds of 12 minutes on `06ff147`, each with 8 to 16 VMs in three domains, on 8 cores with Linux 7.3. The driver injected
745 failures into the service, 366 into VMs and 81 into spill files.

| Promise | Observed |
|---|---|
| P1 | 327 million reads, none wrong |
| P2 | The longest stall of a guest thread was 0.61 s. Each run ended with every VM reading its memory without a service. |
| P3 | 1,643 files scanned, none with another domain's content |
| P4 | 55 VMs stopped with an error, each with a damaged spill file. 15 VMs got `-EIO` from unregistering, and [24 audits](#what-follows-an-unrestorable-page) checked 5,602 failed pages. |
| P5 | The kernel's peak was 77% to 96% of the budget |
| No leak | After all VMs had left, the service held no memfd, and charged at most 64 bytes more than at its start |
| Calls return | An eviction with a timeout of up to 2 s took at most 3.3 s, unregistering 3.5 s, and registering 12.3 s. No eviction returned more pages than its range has. |
| Compatibility with `8964a55` | One more seed drew the build of each VM and each service start at random: 57 million reads, no violation |

On the same code, `tools/check-guests --small 8964a55` passed, and `tools/check-promises` passed on both of two machines, with 1,516 and 1,652 failures and 10^9 reads each.
It had [failed on `692e397`](#a-burst-of-connections-timed-out), which differs in two constants of the client. On `692e397`, `tools/check-planted-bugs` caught
all seven bugs, and the large model check found no violation in 34 million states.

The check does not cover `coldpool run`, socket permissions, corrupt segments, or VMs with several regions. A VM that a signal ends loses the last
255 records of each thread at most. On `5a84a7f` the check caught five planted bugs, one of them only after its workload was extended.

### Earlier runs

| Commit | Million reads | The same with mixed builds | Violations |
|---|--:|---|---|
| `0adec85` | 262 | 126, with 0.1.0 | None |
| `cc6b454` | 282 | 161, with `716a98d` | None |
| `e86e4ab` | 142 | | None |
| `fd30f90` | 149 | | One of P4, where [the check was wrong](#what-follows-an-unrestorable-page) |
| `8964a55` | 130 | | [Evictions that counted a page twice](#findings-since-8964a55) |
| `692e397` | 341 | 130, with `8964a55` | None, apart from six such counts by clients of `8964a55` |

The longest eviction took 3.6 s, on `cc6b454`. The longest unregistration took 6.2 s, in five seeds on a build that differed from `0adec85` only in a limit on
idle sweeps, which was then dropped.

Several scenarios of `tools/check-promises` took longer on `cc6b454` than on record, so two builds alternated on the same machines:

| Scenario | Runs of each | `716a98d` | `cc6b454` |
|---|---|---|---|
| `storm`, time to drain | 8 | 22 to 27 s, mean 23.9 s | 18 to 25 s, mean 22.0 s |
| `storm`, refusals for `budget` | 8 | 1 to 4 | 1 to 16 |
| `recovery` | 4 and 3 | 1.19 to 1.33 s | 1.18 to 1.31 s |
| `reference-race`, alone | 4 | 105 to 137 s, mean 118 s | 115 to 151 s, mean 133 s |

The machines differ more than the builds. Longer series traced [the refusals](budget-escrow.md#refusals-in-a-storm) to an older cause, and
[reversed the order](budget-escrow.md#what-the-harness-found) in the reference race.

## What follows an unrestorable page?

On `fd30f90`, a VM whose spill file the driver had damaged got `-EIO` from `coldpool_unregister_region`, and the check accepted only success or `-ENOMEM`.
The check was wrong: the header has documented that error since before 0.1.0. The page stays poisoned until it is discarded, and the region stays managed.

The check now accepts the error only from a VM with a damaged spill file that has reported the page on standard error. That VM then stops its guest threads and runs an audit:

1. The kernel still shows the region as registered, and the client still accepts it.
2. Every page either has the last bytes written or raises `SIGBUS`. Each that fails was reported with its address, and also fails a second read, a write and a system call.
3. Unregistering fails again while such a page exists.
4. After those pages are discarded, they read as zeros, all others are unchanged, and the error is gone.

The failing seed passed on `8964a55`, but without reaching the error: a guest thread usually reads the damage first. So the driver got one more action, which damages the file
and has the VM unregister at once, with its guest threads stopped or running. With them stopped, three seeds reached the error in 40 VMs, and audited 21,824 failed pages.
The new check caught four planted bugs: the error removes the region, the error turns the page into zeros, unregistering ignores the page, and the error has no cause.

## A burst of connections timed out

On `692e397`, `reference-race` failed with "the service is down or does not answer". About 1,500 VMs were connecting at once beside 2,000 holders and a `round`, on 8 cores.
With each call timed, both builds ran that load for up to 400 s on each of seven machines:

| Build | Runs that failed | Slowest `Client::connect` of a run, with the start of its threads |
|---|--:|---|
| `8964a55` | 0 | 1.7 to 5.2 s, mean 4.2 s |
| `692e397` | 2 | 2.4 to 5.8 s, mean 4.1 s |

All 121 failed calls were connects, which waited 5 s for the service's welcome. No registration took over 1.2 s. The times show no difference between the builds, though only the newer one was seen to fail.

In a burst, the event loop of `8964a55` ran for about 30% of the time, and waited for a core for most of the rest. It needed over 1 ms of CPU time per VM at 3,500 clients.
Its profile and code point to scans of all clients or connections, several for each accept, `Hello` and `Admit`, so a burst takes quadratic time.

The client now waits 15 s, as for an admission, and the scenario is unchanged. Against a stopped service, a connect succeeded after a pause of 12 s, and otherwise failed after 15 s.
That raises the margin and leaves the cause: the scans remain, and a hung service now delays the start of a VM three times as long.

## Is a page evicted before the threshold?

A growing edge stages the pages of one probe at different times, so an early eviction became an easy mistake, and no promise forbids it.
A separate program reads each page of 512 MiB at intervals below the threshold, in windows that shrink, and never again after a
random time. Any refault is then an early eviction. With thresholds of 1, 4 and 24 s, on both page sizes, 20 million reads caused none,
while 55% to 100% of each VM was evicted. Two VMs with intervals above the threshold had 4,262 and 8,091 refaults.
On `06ff147`, 34 million reads caused none, while 55% to 96% was evicted, and those two VMs had 2,534 and 3,242.

The first version reported 763 refaults in one VM. Its reader had fallen behind, to an interval of 2.5 s under a threshold of 1 s.
It now drops a page whose read would be late. The reader falls behind on `716a98d` too, and no single read took over 33 ms.

## Does the workload reach the new code?

### Up to `716a98d`

Review showed two gaps. The idle thresholds were at most 1 s, but touch rates were measured only above 18.75 s. And no page was
made for the codec's filters. So two VMs of each run were given a long life under a threshold of 19 s, and pages include hexadecimal text
and pointer tables. A build of `8b1167f` with trace statements then ran four seeds of 7 minutes, with 247 admitted VMs:

| Path | VMs that took it |
|---|---|
| A batch is published before the previous one is validated | 86 |
| Another message arrives before that batch's credit | 87 |
| A page leaves its batch before validation | 231 |
| A batch is aborted | 226 |
| A `Reclaim` takes several turns | 151 |
| The connection closes between two turns | 84 |
| Spilled pages are restored in bulk | 44 |
| One of them changes during the read | 34 |
| A huge page is measured, then split | 18 |
| A huge page is measured, then kept whole | 16 |
| A partly decoded block is decoded further | 237 |

Batches overlap only while memory is plentiful, so the run with the lowest budget never took the first two paths.

### From `716a98d` to `8964a55`

Touch rates are now measured only above 23.4 s, so the threshold of the long-lived VMs rose to 24 s. A third of the other VMs keep one
window of each chunk hot, and write, read and discard in its edges. A build with trace statements, which had the growing edges and the
compaction of `f0b2428`, ran four seeds of 5 minutes, with 200 admitted VMs:

| Path | VMs, on 4 KiB pages | VMs, on a split huge page |
|---|---|---|
| A huge page is split in place | | 89 |
| The same after a measurement | | 16 |
| An edge grows | 189 | 85 |
| A grown edge is touched | 189 | 83 |
| Pages of it are discarded | 172 | 65 |
| Pages of it are published during the probe | 138 | 29 |
| Pages of it are spilled during the probe | 129 | 54 |
| It is found cold | 183 | 81 |

In 95 VMs a tick omitted the scan for direct I/O, and 181 validated moves both with and without decoding. Of the service's processes,
221 copied fast blocks and 11 dense ones, 170 kept a block of several owners whole, and 217 closed segments at the end of a round,
19 of them after a cancellation. Four VMs rejected a move. Two further seeds traced that: the VM did not hold the target segment,
and the content never differed.

## Findings since `8964a55`

- `coldpool_evict_range` could return more pages than its range has, such as 157 for 156. A retried batch queued its whole ranges again, so a page that had left RAM
  and been touched was counted twice. The check had never bounded the result, and the first run that did found it. It is fixed, with a regression test.
- The first version of the loss limit ignored fine probes without a touch. Fragmented chunks get no other probes, so in the simulation a sparse idle guest needed 50 thresholds
  instead of 5 to lose 95% of its pages, and a scattered one that went idle 79 instead of 24. Review found it. It is fixed, and both cases are tests.
- No test was weakened. Of nine mutations of that first version, the tests caught six. One survivor showed that a test of the order of deferred probes could not fail; its replacement
  catches it. Another is nearly equivalent to the code. The third lets fine probes hold back coarse ones with all of their loss instead of half, which can only delay eviction.
- Review found that huge pages whose split had failed could be retried out of address order, which a commit assumes. No run showed it, and they are sorted now.

## Findings from `716a98d` to `8964a55`

- Once the workers closed released segments, an admission was judged while their memory was still charged. After a VM with 1.6 GiB of
  segments had exited, its replacement was refused for 40 to 160 ms, against less than 40 ms before. An admission now waits for the close.
  It is still refused until the service has released the segments, as before.
- Rebalancing at first did not count the segments that such an admission waits for, so another VM spilled 61 to 123 of its
  128 MiB for a minimum above an equal share; one second later, the same request caused no spill. It counts them now.
- Three assertions of the idle policy's tests changed, and one test of the wait policy was replaced. One assertion is weaker: 99% of the scattered cold
  pages in huge pages must leave within an hour, instead of all. The lower limit on touches of split pages costs that; the simulation reaches 99.8%.
- Of eight mutations of the two policies, the tests caught seven, including both that evict a grown edge early. The eighth lets
  an edge grow again after the edges have met and one is touched, which can only cost faults.

## Findings from 0.1.0 to `716a98d`

- A `Reclaim` in turns reported the allowance that it had given up only at its end. A region that was registered meanwhile was
  judged by the old allowance: in the regression test, a VM was left with 26 MiB against a minimum of 97 MiB. Review found it;
  random testing could not, with one region per VM. The client now answers the `Reclaim` before it asks for admission.
- The planted bug in the fault thread no longer matched the source. Its pattern is corrected.
- No test was weakened. Two figures changed their meaning: the latency benchmark no longer includes the time in which other VMs
  prepare, and the demo measures its ratio after a merge instead of during one. Neither is comparable with that of 0.1.0.

## Findings before 0.1.0

- In a VM that spills without pause, unregistering took up to 51 s, and an eviction with a 2 s timeout up to 26 s. The guest kept
  running. [Both are fixed](bugs/calls-while-spilling.md). In mixed runs, a client of 0.1.0 still took 19 s for an eviction.
- The first handling of a [leftover staging page](bugs/leftover-staging-page.md) could free the only copy of a page. It is fixed.
- Review found four gaps in the [bypass of fresh huge pages](readahead.md#huge-pages), which random testing had not. They are
  fixed, and each has a regression test.
- Three tests had become weaker when they were changed after a failure, and were tightened again.

## After the redesign that followed 0.3.0

A model that had written none of the changes ran [the check in the repository](#the-check-in-the-repository) on release builds, for 60 s each.
Two runs, and at times a build, shared four cores. The machine's load average was about 50 to 105.

| Build | Seed | `COLDPOOL_SHARDS` | Guest and budget, MiB | Reads | Longest stall | Peak of the budget | VMs stopped by damage | Violations |
|---|--:|--:|---|--:|--:|--:|--:|---|
| `9de2702` | 101 | | 64, 256 | 809,053 | 1.7 s | 92.4% | 1 | None |
| `9de2702` | 102 | 4 | 64, 256 | 730,626 | 2.4 s | 94.0% | 1 | None |
| `9de2702` | 103 | | 64, 256 | 1,067,022 | 0.8 s | 97.2% | 2 | None |
| `9de2702` | 104 | 4 | 256, 512 | 822,160 | 1.1 s | 95.9% | 1 | None |
| `9de2702` | 105 | 4 | 64, 256 | 555,237 | 1.9 s | 96.2% | 0 | None |
| `9de2702` | 106 | | 256, 512 | 679,907 | 0.8 s | 95.8% | 2 | None |
| `4ff8321` | 107 | | 64, 256 | 882,218 | 1.5 s | 94.7% | 1 | None |
| `4ff8321` | 108 | 4 | 64, 256 | 851,713 | 2.1 s | 97.0% | 0 | None |
| `4ff8321` | 109 | 4 | 2,048, 2,000 | 172 | 0.5 s | 98.5% | 1 | **The driver failed after 39 s.** None until then |

With seed 109 the host admitted one VM at a time. That VM stopped at its damaged spill file, as P4 allows, and `choose_vm` raised an error on the empty list.
The checker was then run on the partial record. Its guests had hardly begun to read, so it says little about P1.
No run was repeated. With seed 101, `--self-test` reported all eight doctored records. The variable reaches the VMs: those of seed 104 had five userfaultfds instead of two.
**The bulk workers were not checked**: they start only in a VM of 2 GiB, which needs a longer run and a budget for several.

Reading the validation of batches and relocations, the parallel restore, the record reader's caches and the comparator found no path to a wrong byte. The dense decoder was not read.

### Tests that became weaker

Of the tests of 0.3.0, 80 names were gone at `9de2702`. Most were renamed, or left with their behaviour: the clients before 0.3.0, the encoder of filtered blocks and the earlier idle policy.
The test of the encoders' declared memory had been removed too, and `e0bd719` restored it. `c038570` restored those of the full pool, the back-out, the estimate and the end of publication.

| Test | What it no longer catches |
|---|---|
| The model of a page, replaced in `d298ce0` | It covered every interleaving; each new scenario draws 300 schedules. The model has no corrupt segment, and validates with code of its own |
| `every_seeded_bug_violates_its_property`, removed | A model that can no longer fail. CI ran its 19 bugs, and does not run `tools/check-planted-bugs`. A skipped checksum and a fault that is dropped on a retry have no plant |
| The 37 removed tests of the earlier idle policy | A run that turns cold had to lose 95% of its pages within three thresholds, at any phase and in up to 1,280 chunks. Now 93% of the pages that are cold from the start must leave within five, in 32 chunks, and a moved working set has 20. **Restored** for the run in `ef6b6eb`; a moved working set must lose 90% within three, in up to 256 chunks |
| `publication_stops_before_segments_and_minimums_fill_the_budget` | Up to three early refusals, each followed by an operator's `compact`; so a host that settles only on request passes. It discards 44% of the pages instead of 38% to free a quarter of the bytes. **Restored** in `c038570` |
| `start_overcommitted_host` of the back-out tests | It compacts first, so its tests do not back out of a full host that has fast records. **Restored** in `c038570` |
| `memory_that_is_scanned_periodically_stops_being_evicted` | A late first eviction, because it now waits for that. Its lower bound of 100% follows from the wait. **Restored** in `3178ba5` |
| The properties of filtered blocks | They decode five fixed blocks instead of random pages, and the test of the difference limit is gone. A client still receives such blocks after a rollback, and validates them |
| `a_client_without_the_encoding_needs_no_base` | It checks the matcher, and no longer the segment |
| `compaction_of_a_full_pool_returns_its_reservations_and_goes_on` | A reservation that is returned late. The reserve was checked 5 s after the load; since `eadadda` and two later changes, the pool has up to 60 s more to become idle. **Restored** in `c038570` |
| `the_estimate_matches_what_the_service_stores` | An error above 5% at a small budget. It got a budget of 4 GiB. **Restored** in `c038570` |
| The test of fairness on processes, in `13daa27` | Its neighbor shrank from 288 to 176 MiB. **Restored** in `caa96d0` |

`4ff8321` keeps its test's checks of the content, and fixes the order of the advice and the registration. The unit tests that moved with the client's modules keep the substance of theirs.
Tests whose domain has no `isolate_vms` now run isolated VMs, such as those of `lifecycle.rs` and `service_faults.rs`.

## With the disk tier and the new prefetching

Another model that had written none of the changes extended the guest. It now also scans its memory, writes behind a scan, refills large discards, discards page by page
in both directions, and wakes up to the same pages after 4 s of idling. A third of the VMs are named `qemu-system-guest`, and half use huge pages.
`--max-vms` leaves free memory for prefetching. The driver no longer fails when no VM is left. From seed 212 on, P5 also requires that no segment or allowance outlives the VMs.

Up to six runs, and at times a build, shared eight cores, at a load average of about 120 to 160. Every run is listed, and none was repeated.
"Traced" is `56f60c1` with trace statements. Records on disk are the peak of `spilled_record_bytes`, sampled once per round.

| Build | Seed | Shards | Guest and budget, MiB | `--max-vms` | Faults, s | Reads | Longest stall | Peak of the budget | Records on disk, MiB | VMs stopped by damage | Violations |
|---|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|---|
| `56f60c1` | 201 | 1 | 64, 256 |  | 60 | 1,053,389 | 2.6 s | 97.1% | 74 | 4 | None |
| `56f60c1` | 202 | 4 | 64, 256 |  | 60 | 911,426 | 2.4 s | 94.0% | 48 | 2 | None |
| `56f60c1` | 203 | 1 | 256, 512 |  | 60 | 903,176 | 2.0 s | 96.6% | 129 | 1 | None |
| `56f60c1` | 204 | 4 | 256, 512 |  | 60 | 852,607 | 2.2 s | 93.5% | 94 | 2 | None |
| `56f60c1` | 205 | 1 | 2,048, 3,200 |  | 100 | 5,516,731 | 1.1 s | 98.1% | 257 | 2 | None |
| `56f60c1` | 206 | 1 | 128, 1,024 | 5 | 60 | 1,808,722 | 0.2 s | 66.4% | 0 | 0 | None |
| Traced | 207 | 1 | 128, 1,024 | 6 | 60 | 2,169,762 | 0.2 s | 78.4% | 0 | 0 | None |
| Traced | 208 | 4 | 64, 256 |  | 60 | 785,882 | 1.0 s | 96.4% | 26 | 1 | None |
| Traced | 209 | 1 | 128, 1,024 | 4 | 40 | 1,035,362 | 0.1 s | 63.0% | 0 | 0 | **529 of P1, from a planted bug** |
| Traced | 210 | 4 | 2,048, 5,000 | 2 | 80 | 5,761,586 | 0.2 s | 81.8% | 17 | 0 | None |
| Traced | 211 | 4 | 128, 1,024 | 8 | 60 | 2,892,500 | 1.9 s | 93.9% | 10 | 0 | None |
| `927abd5` | 212 | 1 | 64, 256 |  | 60 | 783,681 | 1.3 s | 96.1% | 58 | 3 | None |
| `927abd5` | 213 | 4 | 64, 256 |  | 60 | 720,865 | 2.1 s | 94.8% | 46 | 1 | None |
| `927abd5` | 214 | 1 | 512, 1,536 | 3 | 90 | 2,425,839 | 1.0 s | 95.7% | 14 | 3 | None |
| `927abd5` | 215 | 4 | 2,048, 3,200 |  | 100 | 5,514,021 | 1.2 s | 98.1% | 187 | 1 | None |
| `927abd5` | 216 | 1 | 32, 256 |  | 150 | 2,678,083 | 2.1 s | 92.6% | 48 | 4 | None |
| `927abd5` | 217 | 4 | 256, 768 | 4 | 120 | 2,239,336 | 1.1 s | 95.6% | 75 | 2 | None |
| `927abd5` | 218 | 4 | 2,048, 2,000 |  | 60 | 1,597,395 | 0.2 s | 98.7% | 2 | 0 | None |
| `bfd4384` | 219 | 1 | 64, 256 |  | 60 | 1,017,638 | 1.5 s | 91.8% | 46 | 2 | None |
| `bfd4384` | 220 | 4 | 64, 256 |  | 60 | 813,455 | 2.4 s | 95.3% | 66 | 1 | None |
| `bfd4384` | 221 | 1 | 128, 1,024 | 8 | 60 | 2,834,379 | 1.4 s | 93.2% | 1 | 0 | None |
| `bfd4384` | 222 | 1 | 2,048, 5,000 | 2 | 60 | 5,205,248 | 0.1 s | 82.2% | 0 | 0 | None |

With seed 209, the comparison of a page with its retained copy was cut to half a page, to show that the check finds such a bug. `--self-test` reported every doctored record with seeds 201 and 212.
The traced runs 207, 208, 210 and 211 admitted 30 VMs.

| Path | VMs that took it |
|---|--:|
| A run is restored with its fault | 30 |
| A working set is replayed | 17 |
| Pages are evicted behind a scan, also with the cache of copies | 24 |
| A page equals its retained copy, and another does not | 27 |
| A huge page is filled and moved | 1 |
| The userfaultfd is bypassed for base pages, and for huge pages | 10 and 11 |
| A discard is done in the calling thread | 12 |
| The VM writes a segment | 13 |
| A record is read from the disk | 18 |
| A bulk worker runs | 3 |

Reading the retained copies and their cache, the packing and loading of records on disk, the written segments, the bypass and the discards in the calling thread found no path to a wrong byte.
Two observations were not traced:

- With seed 215, three guests of 2 GiB needed 117 s after the last fault to finish their first write and read all memory. The check allows 120 s, and then kills a VM without reporting it.
  No access stalled for over 1.2 s. One VM was at [the limit of 204 segments](../docs/known-issues.md#the-budget-and-admission).
- In six of the runs with seeds 207 to 218, up to ten compaction rounds ended early, because the new segment exceeded its reservation: by up to 0.3% with seed 215.

## Method and coverage

`tools/independent-check` shares no code with the scenarios, and CI does not run it. It fills a host that has the packaged settings with stand-in VMs, through the C API and under `coldpool run`.
A seeded driver kills and pauses the service and VMs, fills and freezes the spill disk, damages spill files and runs the operator's commands. A checker then replays each VM's record against P1 to P5.
`--self-test` shows that it reports a doctored record of each promise. It needs cgroup v1, and takes about 80 s by default.
It does not cover QEMU itself, KVM, migration, RAM in a memfd, bases, quotas, upgrades, a lost ledger, corrupt segments or socket permissions. It samples memory every 50 ms, without page tables and slab, and accepts stalls of up to 5 s, or longer with a frozen disk.
