# Incompressible idle pages are compressed repeatedly

Open. Found by an independent model tester of [the fix that keeps such pages spillable](incompressible-idle-pages.md).

An isolated VM with 512 MiB of cold incompressible pages, and its service, used 66% of a core at a threshold of 1 s and 17% at 5 s. The default was not measured.
The client drops each batch and marks its chunk, but the next probe or read clears the mark, and nothing backs off.

The fix stays, because without it such VMs end admission at half of the overcommit. A backoff per chunk has not been tried.

Test: `known_issue_idle_incompressible_pages_are_published_repeatedly`.
