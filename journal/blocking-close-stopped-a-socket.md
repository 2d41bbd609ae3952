# A descriptor whose `close` blocks stopped every VM on its socket

Found by a model review of [the limits on faulty clients](faulty-clients.md), at c2a0c93.

## Symptom

A permitted client sent a lingering TCP socket, or a file of its own FUSE server. No VM on that socket, which as packaged serves the whole host,
was admitted or compressed again. If the service lacked free descriptors, one lingering socket stopped all domains and the operator's commands.

## Cause

Each domain closed descriptors on one thread, and was not read while 64 waited. Descriptors that do not fit the receiver's table are closed within `recvmsg`, on the event loop.

## Fix

The two waits differ. A socket waits when its last reference goes, also in a queue that nobody reads, but any signal ends that wait.
A FUSE file waits in its flush, which not even `SIGKILL` ends, but only a descriptor that was received is flushed.

- A timer signals the thread every millisecond while it closes descriptors or receives a packet.
- A correct client sends only memfds. A user's other descriptors get a thread of their own, and the service reads nothing from that user until they are closed.
  A peer can have many uids, so a domain with four such users is not read either.

Clearing `SO_LINGER` before the `close` was rejected: it misses sockets that are queued inside another one. More threads per domain only raise the number that it takes.

## What remains

A client with a FUSE server still stops the VMs of its own uid. The waiting thread also keeps a killed service from exiting, and so from restarting,
because it shares the descriptor table. No thread can remove a descriptor from that table without the flush.
Both end when the server does. A VMM that cannot open `/dev/fuse` can do neither.

## Cost

Four more system calls for each packet that the service receives, and for each batch that it closes. The service handles `SIGURG`.

## Test

`kernel/blocking_close.rs`: `lingering_sockets_stop_no_vm_of_any_domain`, `lingering_socket_beyond_the_descriptor_limit_does_not_stop_the_service`,
`flush_that_blocks_stops_no_other_user_and_its_own_only_until_it_ends` and `known_issue_flush_that_blocks_keeps_a_killed_service_from_exiting`.
