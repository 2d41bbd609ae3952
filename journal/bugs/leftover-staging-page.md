# A leftover page in the staging area

## Problem

In one of six long rounds, an undamaged VM aborted: `UFFDIO_MOVE` into its staging area gave `EEXIST` for a page in the
`Resident` state. The VM used huge pages on a host with a spill directory, the page was number 20 of its chunk, and 2,000 other
processes were starting. The kernel had migrated no page. No read had been wrong. The cause is not known; [a later bug](staging-pages-after-a-split.md) may explain it.

## Guesses

| Guess | Result |
|---|---|
| A path of the client leaves the staged state without freeing the page | None found by reading commit, fill, spill, discard, unstage and poison. |
| The kernel moves more pages than it reports | Such a bug exists, but it could not be triggered on Linux 7.3. |

Since commit 50944692052b, `move_pages` keeps an `EAGAIN` across its retry. It then moves a batch, does not count it, tries it
again and stops with `EEXIST`. A fix was posted in August 2026. Moves that raced with `MADV_COLD`, `MADV_PAGEOUT`, `MADV_FREE`,
`clear_refs`, a huge page split and `MADV_COLLAPSE` gave no `EEXIST` here, so this kernel probably has it. Others do not.

## A second search

It found no cause either.

- The kernel's bug fits the report. Before it stages part of a huge page region, the client gives the first page `MADV_COLD`,
  which clears its accessed bit. A guest access during the move sets the bit again, `move_pages_ptes` sees a changed entry and
  returns `EAGAIN`, and the move ends in `EEXIST` at a `Resident` page. But 260,000 moves that raced with an access to their first page,
  after `MADV_COLD`, `MADV_FREE`, a read of the zero page or a split, were all counted correctly on Linux 7.3. How many of them
  hit the window is unknown.
- The client absorbs a miscounted move without a message, so later rounds could have hidden one. A build that logged them ran 16
  rounds of two minutes, with huge pages in every VM and 2,000 processes starting every few seconds. It logged no miscount, no
  `EEXIST` from a move and no leftover.

## Choice

The two causes need opposite handling. A leftover must be freed, and a miscounted page is the only copy of the guest's data.
Afterwards they look alike whenever the guest has discarded the page, so the client looks at the page tables twice:

- Before a move into the staging area, anything there is a leftover. It is reported with its extent, and freed if the region
  has every page of the run. Otherwise it may be the only copy, and the client aborts: freeing it gave the guest zeros in a test.
- After any short move, pages that have left the source and fill the destination count as moved.

The first costs one `PAGEMAP_SCAN` per run of pages. A round prints the report, whose extent should tell the next reader more.
