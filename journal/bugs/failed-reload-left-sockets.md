# A failed reload left sockets that crashed the service

Found by an independent model tester of the service, at c2a0c93.

## Symptom

A reload that added more domains than `RLIMIT_NOFILE` allowed failed. The first VM that connected to one of the new sockets then made the service panic.

## Cause

The runtime registered each domain and created its epoll instance in one step, so an error left listeners that the core did not know.
The permissions of existing sockets had changed too. At a start, the same function deleted the identities of unlisted domains before
later steps could fail, so a start with a wrong file removed domains for good.

## Fix

A reload prepares every new domain first and registers them only when nothing can fail any more. After an error it restores the
permissions and deletes the new files. A start deletes identities only once it has succeeded.

The other `expect` calls, assertions and indexes of the service were read for paths from a failed write, a failed reload, the descriptor limit,
a damaged segment or a client's message. That found none besides [the index](damaged-fingerprint.md).

## Cost

None.

## Test

`operator/service_faults.rs`: `reload_that_exhausts_the_descriptors_leaves_no_socket_and_no_permission_behind` and
`failed_start_removes_no_domain`. Both fail at c2a0c93.
