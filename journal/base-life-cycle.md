# The life cycle of a base

## Problem

A base is the first object that VMs of different trust domains hold together. It has to be charged once, stay pinned while any
reference needs it, survive restarts without a second copy, and stay charged under the service of `ff33910`, which knows no bases.
Nothing that a tenant does may change what encoders use.

## Pinning

| Option | Outcome |
|---|---|
| Page table entries point straight into a base, and the client counts references per base | Not built. It needs a second kind of location in every path, and `take_unreferenced` would have to count deltas too |
| A segment lists its bases, and the validated segment owns them | Chosen. An equal page costs 4 bytes in a block and 8 in the fingerprint table, and no code path can close a base before its segments |

## Charging after a rollback

| Option | Outcome |
|---|---|
| List a base among the client's segments | Rejected from the source: `ff33910` charges a file once per domain, so once per isolated VM |
| A second ledger record per client, all in one domain with identity 0 | Chosen. `ff33910` charges each base once, until its last holder exits. `release_0_1_0_charges_a_pinned_base_once_and_its_client_gets_none` runs that build |

## Restart

Loading the file again would store each base twice until compaction has moved every VM. Waiting for a holder would let a paused VM withhold
a base. So clients send their copies after the handshake, the service hashes each inode once, and it adopts a copy only if that has the
configured file's digest. What recovery has not brought is loaded, and a copy that turns up later is retired. Which inode is used depends on
tenants; its content, and whether it is in RAM, do not.

## Damage in RAM

A set of damaged pages would be state that one tenant's reads create and another's can observe. The encoder checks a base page's
checksum at every match instead.

Testing this showed a fault of another kind: an isolated VM that freed a sparse segment and found a damaged block in it was killed at once
under `coldpool run`, although the guest had not read the page. Now the page is marked lost, and only its access stops the VM.

## Every event

| Event | Result |
|---|---|
| A base is added | Its memory comes out of the budget. On a full host with `spill_dir`, VMs give up to an eighth of their memory above their minimums for it, or half for a base within 1/64 of the budget. Pages that are evicted or settle from then on use it. It is `skipped` for as long as VMs cannot give that memory back |
| A base is replaced or removed | It is `retired`. Compaction moves VMs off it, and it stays charged until its last holder has closed it or exited. Records on disk hold it until they return. That waits until all configured bases have their memory. Pages that grow without the base move only as far as the budget and the quota have free memory |
| A domain drops a base that others keep | Compaction moves its VMs off the base, and its new VMs do not get it |
| A file is missing, damaged or too large for the budget | A reload fails and keeps the running configuration. A start skips that base, and loads one that was too large as soon as it fits |
| The disk of a configured base fails or hangs | A reload keeps the base |
| The copy in RAM is damaged | Once a read has failed, the service retires that copy and loads the file again |
| The service restarts | It verifies and adopts the copy that VMs hold. If only paused VMs hold it, it loads a second copy and retires the first |
