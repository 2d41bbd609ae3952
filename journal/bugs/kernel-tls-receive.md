# A kernel TLS receive left stale pages

Found by an independent model tester of the package.

## Symptom

`recvmsg` on a kernel TLS socket succeeded while `coldpool evict` ran, and some pages of its buffer kept their old bytes.

## Cause

The kernel decrypts into the caller's buffer through plain page references, and the client's scan ignored sockets.

## Fix

Such a process gets the [test by migration](transfer-outlives-descriptor.md), so it stays pooled. Under `coldpool run`, `setsockopt(TLS_RX)`, a received
TLS socket, or one that a scan finds turns the test on. Through the APIs, any TLS receiver in the network namespace does, as `tls_stat` counts them.

Asking every socket for `TCP_ULP` in each scan was the first plan. MPTCP and cgroup hooks lock the socket for that query, and a receive holds the lock
while it faults, so the scan could wait for a fault that waits for the scan. Only TCP sockets are asked, and only while `tls_stat` counts a receiver.

## Cost and tests

As for [a transfer that outlives its descriptor](transfer-outlives-descriptor.md#cost). The test kernel has no TLS module, so the unit test in
`direct_io.rs` covers the detection, and `plain_references.rs` the rest.
