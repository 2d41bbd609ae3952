# One service per host, outside the fault path

## Problem

The target fleet has 2,400 hosts, each with 768 GiB of RAM and about 300 small VMs from a dozen images. About 60% of guest
memory is cold for hours. The pool should fit at least 40% more VMs, and no failure of it may strand a VM's memory. Two questions
come first: over what scope pages are shared, and which process resolves a fault.

## Scope of sharing

If cold memory shrinks by a ratio `r`, a host fits `1 / (0.4 + 0.6 / r)` times as many VMs. The ratios below are from a study of
the RAM of 18 Debian guests that preceded the code: exact deduplication, then zstd level 1 on 16 KiB blocks, without metadata.

| Scope | `r` | VMs per host | Needs |
|---|---|---|---|
| Each VM alone, as a library | 2.77 | 1.62x | Nothing else |
| One host | 5.41 | 1.96x | A process that sees the pages of several VMs |
| The fleet | Not measured | Below 2.5x at any ratio | A network in the fault path |

A library alone already meets the 40%, but only while guests stay cold. Something must bound the sum of 300 VMs when they wake, so a
per-host component is needed anyway, and with it sharing gives a fifth more.

Sharing between hosts was not built. Even an infinite ratio would add only 28% to the per-host figure, and a host with 25 guests per
image already has the duplicates that matter. In exchange, a partition or the loss of another host would freeze guests, and pages would need
replication, leases and distributed reference counts.

## Who resolves a fault

| Option | When the service dies | Verdict |
|---|---|---|
| The service owns the userfaultfds and the pages | Every cold VM hangs. If the last descriptor of a userfaultfd closes, its faults read zeros. | Rejected. Every upgrade is an outage or a handover that must never fail. |
| A helper process for each VM | Nothing, but the helper can be killed by itself | Rejected. It doubles the processes, and the failure is the same at a smaller scale. |
| The kernel: KSM and zram | There is no service | Measured as the peer, on six guests with lz4: 2.97. KSM has no trust domains, and zram alone gives 1.84. |
| A thread in the VM's process, reading files that the VM holds | Nothing | Chosen. The handler and its guest share one fate. |

## Choice

One service per host finds duplicates, compresses and divides the budget. It owns nothing that a VM needs: its index is a cache
that it rebuilds from the VMs' [segments](segments.md). Hosts exchange no messages, and a fleet is watched through each host's metrics endpoint.

## Costs

- The client runs inside someone else's process. It adds four threads, may install no signal handler, and must survive the VMM's
  `fork`, `chroot` and seccomp filter: see [reconnecting-after-chroot.md](reconnecting-after-chroot.md).
- A running VM keeps the decoder that it started with. Clients therefore announce their encodings, and a fix in the client reaches a
  VM only when that VM restarts or migrates.
- The budget must hold with nobody to ask, which takes an escrow and a spill file.
- Migration reads every page, so it restores a VM on the source, and the destination pools it again from nothing.
- One event loop serves the whole host. A client that stalls it delays compression for all, though never a fault:
  see [faulty-clients.md](faulty-clients.md).
