# A balloon beside direct I/O left huge pages allocated but uncharged

## How it showed

An independent model tester of the request record inflated a guest's balloon by 384 of 512 MiB, while direct I/O used other pages of the same huge pages.
`status` showed 145 MiB and the memory cgroup 517. A neighbour then took the freed budget: 903 of 608 MiB. RSS hides the excess.

## Cause

Discarding part of a huge page frees nothing until the page is split, and a split fails while any subpage is pinned. The client tried once, at one address,
and uncharged the discarded pages whatever the result. It did not try at all if the guest had written them again before the scan.

## Fix

A partial discard marks its chunk. The client advises `MADV_COLD` for the whole chunk, which splits whatever is partly mapped there, and repeats that until
it works. The discarded pages stay charged until then.

The hard part is to learn the result, since such a page is mapped like base pages:

| Sign | Verdict |
|---|---|
| `/proc/kpageflags` | Needs root |
| A move of one page | Can spin under the lock on kernels with CVE-2026-99919 |
| A forced migration | Copies the chunk and interrupts every core, for each step of a balloon |
| The host's counter `split_failed` in `/sys`, before and after | Chosen. Two of eight attempts must leave it unchanged, because other processes raise it too |

## Cost

One more descriptor per VM. On a host with swap, the rest of a ballooned chunk counts as cold for the kernel. A process that fails splits without pause
keeps other VMs' discarded pages charged until the rest of their chunk leaves RAM. Without access to the counter, a failed split still goes unnoticed.
A discarded page that the guest wrote again before the split [was at first charged once instead of twice](discards-of-pinned-huge-pages.md).

## Tests

`discarded_part_of_a_pinned_huge_page_stays_charged_until_its_split` and `huge_page_is_split_although_its_discarded_part_is_written_again_at_once`.
