# Advice through io_uring gave a child zeros, and keeps stale bytes

## Symptom

A model that fixed [advice through `process_madvise`](advice-through-other-functions.md) predicted it. With `IORING_OP_MADVISE` on evicted memory, on Linux 7.3:

| Advice | Result |
|---|---|
| `MADV_DOFORK` after `MADV_DONTFORK` | A forked child read zeros. Fixed |
| `MADV_GUARD_INSTALL`, then `MADV_GUARD_REMOVE` | The old content, instead of zeros. Open |
| `MADV_DONTNEED`, `MADV_DONTNEED_LOCKED`, `MADV_FREE` | Right: they arrive as userfaultfd events |
| `MADV_WIPEONFORK`, and advice on huge pages, dumps, access patterns, paging and populating | Right: the content does not depend on the library |

## Cause

A kernel thread runs the request, so no interposer sees it. Nor can the library inspect a ring: with `IORING_SETUP_SQPOLL`, a store to memory submits.

## Fix for `MADV_DOFORK`

Before a fork, the library reads the flags of its `MADV_DONTFORK` regions from `smaps`, and restores those that a child would inherit after all. That covers an inline system call too.

It costs that read, for which the kernel walks the page tables. With 1 GiB resident in such a region, a `fork` took 42 to 56 ms instead of 1.3 to 2.1 ms, and with huge pages 4.4 to 4.8 ms
instead of 1.6 to 2.2 ms (three runs each, a development build against a release build). QEMU gives no such advice, so it is exempt.

An unseen `MADV_DONTFORK` leaves no trace, because every region has that flag already. The child then gets the right content instead of `SIGSEGV`.

## Attempts for guard regions

`madvise_guard_install` sends no userfaultfd event, and an evicted page has no page table entry for it to clear. After `MADV_GUARD_REMOVE` the entry is empty again. Two standalone prototypes ran on 7.3.

| Attempt | Result |
|---|---|
| Give each absent page a write-protection marker, and take a missing marker for a discard | The guard does remove the marker, and a check through the pagemap takes 1.1 µs. But `UFFDIO_MOVE` onto a marker fails with `EEXIST`, so a staged page could return only after its marker was cleared. `UFFDIO_COPY` needs no marker, so a guard that came and went after the check still got the old content, as it would during readahead. The markers also keep 2 MiB of page tables per GiB |
| Forbid the opcode for the whole program, with `IORING_REGISTER_RESTRICTIONS` on no ring | `EINVAL`, also for root. Kernels that have the call demand `CAP_SYS_ADMIN` or `no_new_privs`, and it would forbid the discards that work |

Linux 6.12 has no guard regions.

## Tests

In `tests/run/unseen_advice.rs`: `a_child_inherits_evicted_pages_after_dofork_through_io_uring` fails without the fix. `other_advice_through_io_uring_gives_the_content_of_plain_memory` covers
the last two rows, and `known_issue_a_guard_region_through_io_uring_keeps_evicted_content` the open one.
