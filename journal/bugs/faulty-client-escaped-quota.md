# A faulty client escaped its quota, or stopped other domains

Found by an independent model tester of isolation, at c2a0c93.

## Symptom

A client filled the budget with segments that it released but kept open, or with entries for segments that it invented. Unread spill files used up the service's descriptors. Slow answers held every round of compaction.

## Cause

The credit of an isolated client was checked only against its allowance. The service's memory per client and segment counted against no quota.
A spill file was sent whatever the client had left unread. Each of up to 96 answers renewed a round's timeout, and each isolated client could hold a round.

## Fix

Released segments that are still open stop the domain's publications at its quota. The service's memory for a domain counts against the quota, and unproven claims may take half of that.
A request for a spill file waits until the client has read its descriptors. Only a complete answer renews a query's timeout, and one domain gets half of the rounds while others have clients.

## Cost

A quota holds 24 KiB less per VM and 4 KiB less per segment, and a sharing domain pays for its index.

## Test

`kernel/faulty_domains.rs`.
