# `serve --check` passed a file with which the service did not start

Found by an independent model tester of the operator's tools.

## Symptom

`serve --check` and `doctor --config` accepted a socket path above 107 bytes, the uid 4294967295, and 9,000 users in one domain. The start then failed.

## Cause

Only the creation of the socket and its ACL checked those limits.

## Fix

Both commands check them too. The limit of 8,186 users and groups is that of tmpfs; a runtime directory on a disk can have a lower one.

## Test

`operator/configuration.rs`: `check_refuses_a_socket_that_a_start_could_not_create`.
