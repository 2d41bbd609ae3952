# Kernel bugs on the normal path

## Problem

The first release asked only whether the kernel has `UFFDIO_MOVE`, and was tested on 6.18 and 7.3. Operators run Debian 13's 6.12.
Several later fixes concern calls that the client makes all day, and most of those bugs crash the host, not one VM.

## What the source says

Read: Debian's trees and changelogs of 6.12.124, 7.2.6, 7.2.12 and 7.3.11, the patches, and the CVE records. No other tree was read.

| Bug | Trigger | The client's call | Evidence for the versions |
|---|---|---|---|
| c50f8e6053b0 | The source of a move is a swap entry whose folio is still in the swap cache | Any move, on a host with swap | Changelog: 6.12.20. The 6.14 is the cycle in which it was merged; no decision depends on it. |
| CVE-2025-38242 | The page is swapped in and out between the move's lookup and its lock | The same | CVE record: 6.12.37, 6.15.5, 6.16-rc4 |
| CVE-2025-38686 | `move_pages` takes the folio of a PMD migration entry, when the move is partial or the destination has a page table | Staging part of a chunk | Changelog: 6.12.43. CVE lists: 6.16.2, 6.17-rc2. |
| 4165b7d1c45c | `move_pages_huge_pmd` waits on a stack copy of a PMD migration entry, and derives a spinlock from that address | Staging or returning a whole huge page, and every first touch of one | Present in 6.12.124, where the backport failed to apply. Fixed in 7.2.6, and merged during the 7.2 candidates. |
| CVE-2026-99919 | `split_folio` fails with `EAGAIN` on an extra reference, and `move_pages` retries until a fatal signal | A move of a pinned or referenced huge page that is not moved whole | Changelogs: 6.12.118, 7.3.4. Present in 7.2.12. |
| 478a1c3abebf (CVE-2026-74674) | `zap_pte_range` frees a page table and flushes the wrong address. It needs one `MADV_DONTNEED` over a whole 2 MiB. | Freeing a staged chunk, which covers the chunk on purpose | CVE record: 7.0-rc1 to 7.2-rc7. The 7.1.9 comes from two other projects' notes. |
| 2bcb52a3602b | `kvm_vcpu_map` holds a plain reference and no MMU notifier, and a move refuses only pins | Evicting a page that KVM has mapped | `gfn_to_pfn` in 6.12.124, `pin_user_pages` in 7.3.11. The 6.13 is the cycle of that series. |

All rows apply. The lost writes are real: `vmx/nested.c` keeps the virtual APIC page, the posted interrupt descriptor and the enlightened VMCS
mapped while the nested guest runs, and `svm/nested.c` writes the VMCB through such a mapping on every exit. Writes after the client's comparison go to a freed page.
The only other caller is SEV-ES. Setting `EFER.SVME` or `CR4.VMXE` needs the CPUID bit, so `KVM_SET_CPUID2` announces every such VM before it runs.

The fix of 4165b7d1c45c was posted for the review of 6.18.46 and of a 7.1 release. Neither release was read, so both series count as affected.
The same goes for backports to 6.13 and 6.15, and for those of CVE-2026-99919 to 6.18.

Two more fixes were read and need no guard. The page table overrun that 7.3.8 fixes needs a folded PMD, which x86-64 and arm64 with 4 KiB pages lack.
kvmclock's mappings use `gfn_to_pfn_cache`, which a move invalidates through the MMU notifier.

## Options for 4165b7d1c45c

It is the one that shapes Debian 13, where declining is not acceptable.

| Option | Verdict |
|---|---|
| Check in `pagemap` that the page is not migrating | A migration can begin after the check. |
| Hold a reference, so that migration fails | Migration installs its entry before it compares the reference count. |
| Split with `MADV_COLD`, then move the chunk in one call | `khugepaged` can collapse it in between. |
| `MADV_NOHUGEPAGE` on guest RAM | Safe, but every guest loses its huge pages. |
| Never cover 2 MiB in one call | Chosen. `move_pages` then cannot reach `move_pages_huge_pmd`, whatever happens to the page. |

The limit is in the wrapper of the ioctl, so no caller can forget it. It leads into the path of CVE-2025-38686, so kernels with that bug
have no safe move of a huge page and are declined. They include every kernel with one of the two swap bugs.

The split has two consequences. A probe that finds a huge page hot must collapse it again. The kernel's split maps subpages of zeros to the shared zero page,
which a collapse refuses under userfaultfd, so the client write-faults the pages before they leave the staging area. A first touch cannot move a fresh
huge page in, and a split one would become 512 zero pages, so the client copies zeros and collapses them.

On 32 AMD EPYC cores with Linux 6.18.44, three alternating runs each:

| First touch of huge pages | MiB/s |
|---|---|
| Plain memory | 9,668 to 11,321 |
| Copy and collapse, with the bypass of 6.17 | 6,196 to 6,490 |
| Copy and collapse alone, as on 6.12 | 1,530 to 1,561 |

Probes cost more too. With `coldpool-sim idle all-hot --huge-pages --throughput --threshold 4s --size-mib 1024` on that machine, the guest lost 8.2%, 11.9% and 12.4%
with the guard, and 1.9%, 2.4% and 4.1% in the first release. The default threshold probes 30 times less often, and was not measured.

The cost on a real 6.12, which flushes the TLB for each moved page, was not measured.

## The split livelock

The first release moved huge pages whole or split them first. But a page table at the destination makes the kernel split a page that was meant to move whole,
and before 6.14 nothing frees the staging area's page tables. Those kernels now always split first. On later ones a failed move or fault can leave a table too,
so the client discards the empty staging chunk before each whole move.

That guard left [two stalls](bugs/moves-that-spin.md), which were later reproduced.

## What was not reproduced

No other bug was. An emulated two-node host with 6.12.124 ran a program that evicted huge pages while a thread migrated them between the nodes. In three runs
of a minute each, with 307 to 455 huge page migrations, the released client did not crash it. The present client read no wrong byte in three such runs.
The tests therefore observe the client's calls under a declared version, and not the kernel's failure.

## A second reading

A model that reviewed this entry doubted two versions, and listed what the guards leave open.

| Question | Answer |
|---|---|
| Is 2bcb52a3602b in 6.13? | A stored KVM pull request lists it beside the merges for 6.13. No decision depends on that, since nothing is pooled from 6.13 to 6.16.1. |
| Is CVE-2026-74674 fixed in 7.1.9? | A stored CVE report names the commit of the 7.1 branch, 0b8ff21cbda8, and two other projects end the range at 7.1.8. No 7.1 tree was available. |
| Can a miscounted move lose a page? | No: each move goes through `move_pages_checked`, which [counts from the page tables](bugs/leftover-staging-page.md) after a short result. The miscount was never reproduced. |
| Do the two stalls occur? | Not on the 7.3 build of the test machine: moving one referenced page of a partly discarded huge page gave `EBUSY` at once, as the fixed source says. They [do on 7.2.12](bugs/moves-that-spin.md). |
| Can a raw discard skip pages before 6.17? | Only if its mapping is split meanwhile. The client splits none by itself on those kernels, so the program would have to register or unregister a range while it discards it. |
| Is undeclared nested virtualization detected? | Under `run` it is. Through the APIs the client sees no `ioctl`, so the declaration is part of their contract. |

## Moves that still spin

With CVE-2026-99919, the client cannot see a huge page that is mapped as 4 KiB pages, as after a partial discard or with huge page sizes below 2 MiB enabled.
If a transfer or a pipe references one, its move spins, and the VM's faults wait. The client ends that move within about 2 s. From then on it tests each move with the kernel's count of failed splits,
which needs `/sys` and covers only 2 MiB pages. With smaller ones, the wait repeats.

Two races can still stall a VM until the reference ends: a call that changes the mappings of guest RAM during such a spin, and, from 7.2, a fault that gets no huge page just as a referenced one returns.
