# Clients rejected correct segments for lack of a base

Found by independent model testers of the operator's tools and of the service, at c2a0c93.

## Symptom

A healthy host counted rejected deliveries, which raises the alert for faulty RAM. After a full runtime directory, one VM never used the base again.

## Cause

- A base that was removed during a round was closed before the round's outputs were delivered.
- A restarted service matched pages in segments whose base it was still verifying.
- A client counted as a holder although its connection had ended before the base was sent.
- By reading: a client can close a retired base while a segment that needs it is on its way.

## Fix

Encoding jobs and pinned segments keep their bases open. A segment without an open base is neither matched nor delivered. A base is sent again
unless the client has it for certain, and a release that crosses a delivery is ignored. Sending a copy before its verification was rejected, because it comes from another VM.

## Cost

One more descriptor with each delivery that needs a retired base. Pages that are evicted during the verification are stored in full until they settle.

## Test

`operator/base_delivery.rs`: `base_that_is_removed_during_a_round_comes_with_its_outputs`, `restarted_service_shares_no_segment_before_its_base_is_verified`, `base_whose_ledger_record_could_not_be_written_is_sent_later`. Each fails at c2a0c93.
The crossing release has no test of its own.

The first of them needs 12 s of CPU time, so its last wait of 60 s expired in 24 of 24 copies on 3 cores. That timeout now restarts if the service has used another second of CPU time outside its event loop, up to 60 s in all.
