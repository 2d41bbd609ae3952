# One client's request failed a neighbor's batch

Suspected by a model review at c2a0c93, for false fingerprints. That suspicion was wrong, but a check of it found another way.

## False fingerprints

In a domain that shares pages, they can direct a concurrent request to a wrong page. Its client finds the mismatch and repeats the batch without
deduplication, which depends on no other request. The index gets only fingerprints that the service has computed.
`client_that_rewrites_its_request_during_the_encoding_misleads_no_other_vm` in `kernel/faulty_clients.rs` shows that the eviction completes.
The neighbor counts a rejected delivery.

## Symptom

A client sent its request through a write-only descriptor. Every request that shared the open segment was refused with `Bad file descriptor`.

## Cause

The service checked the seals and the size, but not that it could read the file, and a failed read fails the whole segment.

## Fix

An empty read tests the descriptor, whose access mode cannot change. An unreadable request violates the protocol.

## Cost

One system call per request.

## Test

`kernel/faulty_neighbors.rs`: `unreadable_request_does_not_fail_the_segment_of_a_neighbor`. It fails at c2a0c93.
