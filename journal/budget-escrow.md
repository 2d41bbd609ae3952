# Keeping the budget while the service is dead

## Problem

Two promises conflict on an overcommitted host. A fault may never wait for the service, and memory may never exceed the
budget. When every guest wakes up while the service is dead, the pages must go somewhere, and nobody is there to say where.

## Who owns the headroom

| Option | Needs the service | Weakness |
|---|---|---|
| Ask the service at each fault | yes | Breaks the first promise. |
| A token file: each byte stands for memory, and a client claims some with `F_OFD_SETLK` | no | One client can lock all of it. |
| Escrow: the service hands out all unused budget as allowances, and each client spills at its own | no | The headroom is split. |

The token file is attractive. A claim took 50 µs with 4,200 locks held, the kernel returns a dead client's tokens, and a waking
VM can use all free memory with no acknowledgements and no ledger. It lost for two reasons:

- Whoever can claim can hoard, across trust domains, and the service cannot take a lock back or apply a quota.
- A segment must stay charged until its last holder is gone, which takes one shared lock for each holder of each segment. At
  1,000 VMs of 256 segments that is about 256,000 locks, and the kernel keeps a file's locks on one linear list.

The second reason is an argument, not a measurement: the token file was never built. Nor was a mix, with tokens for the
headroom only, which would keep the first weakness.

What escrow costs shows in the overcommit scenario. 32 VMs of 256 MiB evict everything under a 4 GiB budget, the service is
killed, and they rewrite all of their memory. That frees every segment, but nobody can grant that memory again. The VMs ended
with 5.8 GiB spilled and only 2.2 GiB resident.
## Not all headroom is handed out

The first version granted every free byte. A paused client returns nothing, so one paused VM that was larger than the budget kept
every new VM out, of any domain: each was refused after 10 s. It also made every admission wait for reclaims. With 765 VMs on a
busy machine those took longer than the 700 ms that an admission waited, and new VMs spilled 332 MiB on a host that used 15 of
its 64 GiB.

| Option | Cost |
|---|---|
| Always keep a part free | A host that just fits its guests would reserve disk. |
| Take it from memory in use | Running VMs would spill for a VM that may never come. |
| Keep it free only out of headroom, and only when the guests exceed the budget | That much less headroom while the service is dead. |

The last is in use, with 1/64 of the capacity, at least 16 MiB and at most half of the headroom. An admission now waits 4 s. A paused VM
that really uses the whole budget still keeps new ones out.

## Credits are pipeline slots

The obvious design gives a credit a share of the working reserve, as memory for the request. Then a few VMs that are paused
between credit and commit hold the reserve, and it cannot be taken back, because they may resume.

So a credit stands for no memory. The request is charged to the client's own allowance. When the free budget cannot pay for the
segment, the client also pledges its worst-case size from that allowance, and gets back what the segment did not need. A credit
only bounds the work in flight, so one that is unused after 300 ms simply stops counting.

A client at its allowance must still be able to start. It borrows half of its 1 MiB emergency margin for a small batch, and each
commit makes room for a larger one. The first version let a pledge go below the floor of the allowance; now the minimum
is the floor plus 512 KiB, and only that part can be pledged.

A client without a spill file cannot pledge at all, since its allowance must cover its whole size. The service pays for its
segments from free budget, and therefore keeps half of the memory above the minimums free on such a host.

## Refusals in a storm

The `storm` scenario seemed to have more refusals for `budget` once the workers closed segments: 1 to 16 against 1 to 4, in eight runs of each build.
The guess was that a closing segment stays charged longer. A trace of 217 refusals found one at which any segment was closing.

The cause is older. A credit asks for no pledge when the free budget can pay for its segment, but sets nothing aside. The request follows 4 to 116 ms later, and
by then a rebalancing may have granted that memory as allowances. No refused request had a pledge, and of the 63 whose credit was traced too, none had been asked for one.
One rebalancing refuses all such requests in flight, so the count per storm varies widely. Builds alternated on three machines with 8 cores:

| Build | Runs | Refusals | Median | Mean | Mean time to drain, s |
|---|--:|--:|--:|--:|--:|
| `716a98d` | 24 | 0 to 14 | 2 | 2.7 | 24.1 |
| `8964a55` | 24 | 0 to 18 | 3 | 4.9 | 23.4 |
| `8964a55`, second series | 15 | 1 to 15 | 3 | 4.2 | 22.8 |
| The same, patched to grant no headroom out of the memory of such credits | 15 | 0 to 9 | 0 | 1.7 | 22.7 |

These runs do not establish a difference between the first two rows (p = 0.09 in a permutation test), nor exclude one of two refusals per storm.

The patch was dropped. A refusal costs its VM one batch and 250 ms. Where the VM was traced, none had more than two in a storm, and a job gives up after nine in a row. The patch does not drain
faster, leaves some refusals, and lets a client that keeps asking for credits withhold headroom from other domains. Setting the memory aside against every use would undo [the decision above](#credits-are-pipeline-slots).

## Thin spilling

By default an allowance falls only after `fallocate` has reserved the difference. That takes disk for everything that a
VM could touch, although little of it is ever written. `--spill-thin` reserves nothing, and admits more than the disk
holds. It is off because a full disk then stops a VM that did nothing wrong. It suits hosts whose guests are known not to wake together.

## A lost ledger

A lost ledger looks like a first boot, and a paused client cannot speak up. Its descriptors in `/proc` are closed to a service
without privileges, but thread names and `VmData` are not. So each client names a thread after its socket's path, and the service
charges such a process its `VmData`, which holds each region twice (the staging area is the second copy).

That overcharges by a factor of two or more. The estimate therefore takes headroom, but makes nobody spill.

Old content written over a record is worse than a lost record, because the client's lock vouches for it. A record holds the time
of its write, and one whose `ctime` is more than 20 ms later is ignored.

## What the harness found

No run has shown a wrong byte, a blocked fault or an exceeded budget. One VM aborted on a [leftover staging page](bugs/leftover-staging-page.md).
The bugs in the budget code were all about who waits or spills.

The reference race failed whenever a round ran beside it: connecting VMs passed their 5 s timeout. The first guess was that the
event loop accepted only one connection per turn, but accepting 32 did not help. `schedstat` showed 0.9 s of running and 6.4 s
of waiting, behind fault threads at nice -20. With the event loop at nice -10 the same run passed.

A client that answered each `Reclaim` with one byte counted as cooperating, so
the others were never asked for its part, and an admission that would have fit was refused after 10 s. A client that returns
less than half is now planned around for 500 ms.

Wrong guesses:

- The storm was expected to fail, because its budget is 2% above the kernel's figure, and the reserve and the charged overhead
  (2.7% at 96 MiB for each VM) do not fit in that. They do not, and the clients spill the difference before the storm starts:
  197 MiB of 28 GiB. Of the 2.6 MiB charged for each VM, `/proc` showed 0.8 MiB, and the cgroup, which also counts slab, 0.2 MiB more.
- The rolled-back ledger was expected to slip past the `ctime` check. No run showed it. The window of 20 ms existed all the same, and [was closed later](bugs/stale-ledger-record.md).
- The recovery scenario peaks at 70% of its budget, so it looked too slack to notice a forgotten allowance. With that bug
  planted, and with the search in `/proc` disabled, it fails both times.
- The reference race was believed to race for the last reference. Its own count of freed segments was 1: among 2,000 holders, and
  even between two, somebody always had the segment. Rounds with one holder and a successor that is up to 20 ms late free it
  about every other time.
- The reference race seemed slower after `716a98d`, 133 s against 118 s in four runs of each. Fifteen alternating runs of each on three machines reversed the order: 112 to 149 s, mean 127 s,
  at `8964a55`, and 107 to 174 s, mean 138 s, at `716a98d`. The harness takes 62% to 64% of that to start its processes one after another, before they have a client, and that part
  varied from 67 to 116 s. The rest took 48 and 50 s on average. The scenario's time does not measure the product.
