# A call waited forever if the program's domain was removed

Found by an independent model tester of the clients' fixes. It was a regression of the wait for a service that is down.

## Symptom

After a restart without the program's domain, a `fork`, `mprotect` or `mremap` that needed memory beyond the allowance never returned, although the service ran.

## Cause

The client took every time without a connection for an outage. One of a removed domain or user may never reconnect.

## Fix

A dead service leaves its socket, so `connect` gives `ECONNREFUSED`. Once the attempts have had any other result for 15 s without a handshake, the call fails with `ENOMEM`.
That delay covers a starting service, which replaces its sockets.

## Cost

The call also fails if the runtime directory is deleted during a longer outage.

## Test

`run/outages.rs`: `a_waiting_call_fails_if_the_service_returns_without_the_domain`, which times out without the fix.
