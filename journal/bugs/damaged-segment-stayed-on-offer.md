# A damaged shared segment stayed on offer

## Symptom

An independent model tester of the request record gave a block or the header of a shared segment a memory error. Each later VM with the same content got that segment, rejected the delivery,
and stored its batch again without deduplication. No byte was wrong, and the service logged nothing.

## Cause

A client reported a segment only if a page that it had committed failed. The validation of a delivery dropped its errors, so the service had no reason to verify the segment. Its verification also skipped the header.

## Fix

The client sends `SuspectSegment` for a delivered segment whose header it cannot read, or one of whose pages does not match. It does so before the release, because the service believes only holders.
The service's verification now also compares the header and the list of bases with those that it read first.

It costs one `fstat` per delivered segment. The first VM that meets the damage still has its delivery rejected, and a client up to 0.2.0 reports nothing.

## Tests

These fail without the fix: `damaged_header_of_a_delivery_is_reported` and `damaged_block_of_a_delivery_is_reported` in `tests/kernel/invalid_deliveries.rs`, and
`service_stops_offering_a_reported_segment_with_a_damaged_header` in `tests/kernel/corruption.rs`.
