# One protocol from release 0.3.0 on

## Problem

The service spoke three dialects of protocol 1. It had two reports and two handshake responses, five capabilities that every current client has, a reserve in the
budget for the segments of 0.1.0 clients, and a spill policy for 0.2.0 clients. The client had a mode for a service that cannot isolate. Most mock peers in the tests spoke the
oldest dialect, so they tested messages that no running VM sent.

## Options

| Option | Result |
|---|---|
| Protocol 2, with its own version number | Running VMs of 0.3.0 need protocol 1, and a new client needs it after a rollback. Both sides would keep two protocols, which is more code than before |
| **Keep the bytes of 0.3.0, and make them the baseline** | Chosen. One `Report`, one `HandshakeResponse`, and `Hello` has a typed `Announcement`. The two retired variants have an uninhabited payload, which keeps the later ones' positions |

A struct is encoded as the sequence of its fields, so merging the report with its extension changed no byte. The fixture now also pins the messages that 0.2.0 and 0.3.0 had added.

## A refused client still runs

It holds its allowance and its segments, and restores pages alone. So the service runs its `Hello` through the same accounting as any other, and refuses it only instead of the response.

- **Its size.** `Hello` does not state it, and reading a report would need the old dialect. A ledger record of 0.3.0 has it. Otherwise the service takes half of the process's
  private writable mappings, since a client maps each region twice, or all of them for a client that has never joined. That includes the VMM's heap.
- **The charge.** What the full size exceeds the allowance by counts as unpooled memory. The estimate for unknown clients was the other candidate, but the planner makes no reclaim while that
  estimate alone causes the deficit, so one old VM would have frozen a full host. Only a client that ran before the service started is funded whole. For any other the usual limits on
  unpooled memory apply, or a process could claim to be old and make everyone spill.
- **Its ledger record is never written again.** It gets no lock on a new record, and an unlocked record means that its client has exited. Without a record, its marker thread shows that it runs.

The old upgrade bug, in which [a new spill directory killed a VM with direct I/O](bugs/upgrade-killed-direct-io-vm.md), cannot return: a refused client gets neither a spill file nor a reclaim.

## Cost

A VM of 0.1 or 0.2 saves no more memory until it restarts. One with a spill file keeps spilling at its last allowance, although it is charged in full.

## Tests

`kernel/outdated_clients.rs` with mock clients, `run/outdated_clients.rs` with the real releases, `upgrade.rs` and `run/rollout.rs` with 0.3.0.
Three tests of the deleted reserve and spill policy went with them, and so did one known issue.
