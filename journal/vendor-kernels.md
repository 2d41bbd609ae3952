# Vendor kernels

## Problem

RHEL 10 calls every kernel 6.12.0, so 10.3 was declined although it has the three fixes that pooling needs. On Proxmox, `doctor` reported a bug that the build had fixed.

## Options

| Option | Outcome |
|---|---|
| `COLDPOOL_KERNEL_VERSION`, as before | No upstream release describes RHEL 10.3: it has a fix of 6.17 and lacks one of 6.12.118. Each VM needs the variable |
| Probe for each bug | The bugs that matter are races that crash the host |
| Read the package's changelog at run time | A confined VM cannot, and the package need not be the running kernel |
| A table of the first fixed build for each vendor and bug | Chosen: `kernel/vendors.rs` |

## Evidence

No vendor's kernel was run, and no vendor's source was read, only changelogs and patch names.

| Vendor | Read | Found |
|---|---|---|
| RHEL 10 | OpenELA's `kernel.changelog` of 6.12.0-264.29.1.el10_3 and of 6.12.0-211.74.1.el10_2 | Five fixes, in builds 100, 249 and 258. The last build of 10.2 has only the first. Neither has 4165b7d1c45c or CVE-2026-99919 |
| Proxmox | `pve-kernel` at 7.0.14-36, 6.17.13-21 and 6.14.11-9 | CVE-2026-74674 in 7.0.14-16. The patch for CVE-2026-99919 arrived for 7.0.14-30, and left with a rebase onto a later Ubuntu tree, which is taken to include it |

The fix for the discard that skips part of a mapping has no name of its own. It came with the series of 6.17 that keeps the range in `madvise_behavior`, so that the walk continues where the discard
has stopped. Build 258 has that series. RHEL also has `CONFIG_PT_RECLAIM`, but its changelog shows only the code of 6.14, not that of 7.0 with CVE-2026-74674.

A build above the last one read counts as fixed, since RHEL's builds are cumulative. The table cannot say that a vendor has backported a bug. The word after the build number must match exactly:
Oracle's UEK is also 6.12.0, has build numbers of its own, and ends in `el10uek`.

## Adding an entry

Find the fix's subject or CVE in the vendor's changelog, and take the build under which it is listed. If it is listed under a z-stream build such as 264.20.1, `first_build` cannot express that yet.
