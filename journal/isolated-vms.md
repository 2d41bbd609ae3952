# Isolated VMs

Release 0.1.0 put all VMs of the packaged socket into one domain. A VM's process could read a neighbour's private pages from their common
segments, even after the neighbour had exited. A domain per tenant prevented that, but needed a socket and a configuration entry for each.

## Scopes

A domain now holds only policy, and a scope holds segments. No message names a private scope: the service finds it by the client's random
identifier, which only the two know. Segment headers carry a SHA-256 digest of that identifier, so the scope survives a lost ledger, and a
segment reveals nothing with which to claim it. An identity that the client states would let any peer name its victim's.

Release 0.1.0 would put all clients of a socket together again. So a client that was ever isolated publishes and offers nothing to a
service without the capability, and compresses again after the next upgrade. `tests/upgrade.rs` runs both directions with both clients.

## Who pays for a segment

| Design | Result without spill space |
|---|---|
| The host pays, as for shared segments | Allowances cover whole VMs, so little is left for segments. At 88% of the budget, 19% of cold memory left RAM |
| **The VM's allowance pays** | The same 900 MiB of guests evict 896 MiB. An allowance needs one segment more than its VM, at most 1/64 of it or 1 MiB |

The second is safe because the only holder can free a segment alone, by restoring its pages. It has three costs:

- A paused service must not keep a freed segment alive. So it closes each one after delivery, fetches it for compaction, and has no index.
  Duplicates within a VM are found only within a batch or a compaction round.
- Old and new segments coexist during compaction, so the service lends allowance from its working reserve.
- Segments cannot be spilled. A VM at its minimum allowance compresses about 0.5 MiB of segments and then spills, until it gets a grant.
