# Discards beside pinned huge pages exceed the budget

Found by an independent model tester of outages. It is open, and has no test.

With the service paused, a VM discarded blocks of 2 MiB while direct I/O pinned other pages of its huge pages. The kernel counted 343 MiB in a budget of 336 in 2 of 8 runs,
against 314 to 316 MiB without the discards. The cause is not established; a discarded page that is touched again before its huge page can be split may exist twice. No fix has been tried.
