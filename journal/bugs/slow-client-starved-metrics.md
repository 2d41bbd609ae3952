# One slow client starved the metrics endpoint

Found by a model review of the endpoint, and then reproduced.

## Symptom

Behind 64 idle connections, a scrape got no answer for 60 s.

## Cause

The endpoint served one connection at a time, and waited 2 s for each request, and 2 s for each part of a response.

## Fix

Its thread polls up to 8 non-blocking connections. A new one replaces the one that has been idle longest, once that is 10 ms.
A thread per connection would have no bound, and a fixed limit without replacement only raises the number of idle connections that it takes.

## Cost

Up to 8 descriptors and 8 unread responses instead of one. A backlog of idle connections still delays a scrape by about 1.3 ms each.

## Test

`operator/metrics.rs`: `idle_and_slow_connections_do_not_delay_a_scrape`.
