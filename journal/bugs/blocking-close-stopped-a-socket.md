# A descriptor whose `close` blocks stopped every VM on its socket

Found by a model review of [the limits on faulty clients](../faulty-clients.md), at c2a0c93.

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

That first fix closed a FUSE file on a thread, which kept a killed or stopped service from exiting, and so from restarting. No task can remove a descriptor from its table without the flush,
and the last user of a table flushes at its exit. So the thread now starts two children that share the service's table and memory. One closes the descriptors. The other waits for the service's exit,
and then closes the lock, the sockets and the memfds, and unmaps the memory. Neither exists unless a client sends something other than a memfd.

## What remains

A client with a FUSE server still stops the VMs of its own uid, which [it can reach anyway](../../docs/operations.md#separating-tenants). If the second child is killed too, as by `systemctl kill`,
the first keeps the lock, and no service starts. A service that dies in the moment between the packet and the children does not exit.
All of that ends when the server does. A VMM that cannot open `/dev/fuse` can cause none of it.

## Attempts at the kill of all processes

Both were built into the service, and run against the expected-failure test, extended to wait for the VMs.

| Attempt | Result |
|---|---|
| A thread with a descriptor table of its own holds the lock | The next service started, but its two VMs had not reconnected after 20 s. The blocked child keeps the old connections open, so no client learns that the service is gone |
| A helper process peeks at each packet that has descriptors, and the service closes the connection unread unless all are memfds | The service restarted, and the VMs reconnected and evicted. A helper that was only forked failed the test of lingering sockets, probably because it kept mapped segments, so it must execute the program anew |

So the second one removes the symptom, but it was not adopted. The event loop then waits for another process before every publication of every host: over 260 packets on a loaded machine, for 45 µs
at the median, 365 µs at p99 and 2.8 ms at most. With that process stopped, the service answered neither `evict` nor `status`. A safe version needs asynchronous reads for each connection,
and a limit on blocked helpers, without which one user leaves a process behind for each packet. That limit still stops the VMs of that uid.
It would put a new way to stall into plain use, to cover a compromised VMM with `/dev/fuse` together with a kill that the packaged unit never sends.

## Cost

Four more system calls for each packet that the service receives, and for each batch that it closes. The service handles `SIGURG`.

## Test

`kernel/blocking_close.rs`: `lingering_sockets_stop_no_vm_of_any_domain`, `lingering_socket_beyond_the_descriptor_limit_does_not_stop_the_service`,
`flush_that_blocks_stops_no_other_user_and_its_own_only_until_it_ends`, `flush_that_blocks_keeps_neither_a_service_from_restarting_nor_its_segments_alive`
and `known_issue_flush_that_blocks_keeps_the_lock_of_a_service_that_is_killed_with_its_children`.
