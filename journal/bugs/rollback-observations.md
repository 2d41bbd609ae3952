# Four observations after a rollback

An independent model tester saw each once at c2a0c93, under the service of release 0.1.0. A model then tried to reproduce them with both released services.

| Observation | Result |
|---|---|
| `status` lists bases as pid 0 | Deliberate: [that record](rollback-broke-back-out.md) makes release 0.1.0 charge the base. Release 0.2.0 lists none |
| Pages stay on disk beside free budget | Not reproduced. In 8 runs, 33 to 68 MiB were spilled at the rollback, and all had returned within 8 s |
| With a lost ledger, release 0.1.0 refuses its own VM | Not reproduced. In 10 runs the VM reconnected, `restore` succeeded, and every byte was right |
| VMs that start under release 0.1.0 share pages | True, and no later release can change it: that service has no isolation, and its package brings its own client. It refuses a file with `isolate_vms`, and the manual warns of it |

The runs covered both releases, isolated and sharing domains, and this client and the release's own, with one VM of 96 MiB. No run with the client of 0.1.0 had
a spilled page, because the present service gives it no spill file. The first report gave no set-up, so a full host or many VMs may differ.

## Test

`upgrade.rs` checks the pages and the isolation through both rollbacks; `tools/check-release` runs it.
