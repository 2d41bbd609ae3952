# Mapped zero pages

## Problem

A save or a migration reads all guest RAM. The client answered each untouched page with the shared zero page and recorded it as
resident. A 4 GiB guest with an RSS of 682 MiB then showed 4,098 MiB as resident, asked for that much allowance, and made its
neighbours spill. A later eviction counted the same pages as saved.

The charge cannot simply go: a write copies the zero page inside the kernel, and the userfaultfd reports nothing.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Leave the zero page uncharged, and scan for copies | A guest can copy gigabytes between two scans, which breaks the budget |
| Write-protect the zero page | Needs `UFFDIO_REGISTER_MODE_WP` on the whole region, and a second fault for every first write |
| Unmap it with `MADV_DONTNEED` after a scan | Loses a write that comes between the scan and the call |
| **Keep it charged, bound its mappings, and unmap them by `UFFDIO_MOVE`** | The staging area shows, without a race, whether the page is still the zero page |

A mapping ends after one second, when 32 MiB of newer ones exist, or when the client would otherwise ask for allowance. A bound alone
was the first plan, but 32 MiB of pages that may have been written is an error of 12% for a guest of 256 MiB, so they expire too.
The 32 newest survive a shortage, because one instruction can need several at once.

An unmapped page remembers whether the guest had written its zeros. Only then does it count as saved again. It also never becomes
untouched again: a postcopy destination treats a page that it has read as received.

After the change, the same save leaves 518 MiB resident at an RSS of 588, which includes QEMU's own memory. An eviction then reports 423 MiB
as saved, and the kernel frees 417.

## Zero pages that a split creates

Splitting a huge page replaces its pages of zeros with the shared zero page, and before Linux 7.2 every probe splits. On Debian 13, a QEMU
with 256 MiB of preallocated RAM had none of it in RAM within seconds, and reported all of it. A migrated guest reported 12% too much.

Unmapping these pages like the others would keep a hot chunk from being collapsed again, so that was not built. They stay mapped and charged,
and the idle tracker counts them after each probe and, while the guest can write to them, at each tick. The migrated guest then agrees to the byte.
Zero pages from the split of a partial `coldpool_evict_range` count as resident until the chunk's next probe.

The same experiment showed that every new chunk was probed at the next tick, which split huge pages right after their allocation.
The first probe now waits for an eighth of the threshold. Neither change was timed.

## Linux 6.8

`UFFDIO_MOVE` refused the zero page before 6.9, so such a page could neither be evicted nor spilled, and reading untouched RAM
killed an overcommitted VM. In 6.12.124, `move_pages_pte` in `mm/userfaultfd.c` calls `move_zeropage_pte` for it, and the tests in
`zero_pages.rs` exercise that path. Requiring 6.12 therefore settles it.
