# A user who may not join a domain could stop it

Found by an independent model tester of isolation, at c2a0c93.

## Symptom

A process of another tenant kept a domain's backlog full, so that VMs got `EAGAIN`. With one queued descriptor whose `close` blocks, it stopped compression and admission there.

## Cause

The socket of a domain with `users` or `groups` had mode 0666. The service checked the peer only after `accept`, and then had to close what it had queued.

## Fix

The lists become the socket's POSIX ACL, so `connect` fails in the kernel. The check of the peer's credentials stays. The service also
adds 022 to its umask, so that nobody can connect between `bind` and `chmod`.

## Cost

The fix needs a runtime directory with POSIX ACLs (`CONFIG_TMPFS_POSIX_ACL`). Its first version refused to start without them, and an independent
model tester showed that an upgrade then left running VMs without a service. There, the service now warns and keeps mode 0666, and with it this bug. A refused user no longer appears in the log or the metrics.

## Test

`operator/socket_access.rs`: `user_who_may_not_join_cannot_reach_the_socket`. It fails at c2a0c93.
