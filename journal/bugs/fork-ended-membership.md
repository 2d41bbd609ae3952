# A fork ended a VM's membership

## Symptom

An independent model tester of isolation started a VM in an isolating domain, reloaded with `isolate_vms = false`, and let
the VM fork. A later VM of another uid then received a segment with the first one's private pages. Another model tester found
that `set` and `restore` were forgotten, and that a VM which had changed its uid never returned.

## Cause

When a fork released the last region, the library closed the client, so that a daemonizing child would not keep the
connection open. The next registration joined as a new VM.

## Fix

The parent keeps its client, and [the child closes the descriptors](exited-vm-stayed-charged.md).

The child had the same fault: it has the parent's pages, and joined as a new VM. It now takes over the settings and connects
like a client whose ledger record was lost, with a random ID and either the parent's domain or an isolated identity of its
own. Naming the parent's identity would not do for an isolated VM, since the service recognizes isolation by deriving the
identity from the ID.

## Cost

A fork waits for one answer of the control thread. The protocol is unchanged.

## Tests

`a_vm_and_its_daemon_keep_the_isolation_and_the_settings` in `tests/run/forking.rs` fails on c2a0c93.
