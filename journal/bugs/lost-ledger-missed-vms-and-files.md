# After a lost ledger, the service missed some VMs and their files

Found by models that reviewed the code.

## Symptom

1. Once the whole runtime directory was lost, a VM of a removed domain was never charged.
2. A paused VM was charged by the size of its mappings, although it could be the last holder of larger bases or shared segments.
3. Two services with one path in different mount namespaces charged each other's VMs for good.

A fourth suspicion was refuted: segments that a compaction round leaves beyond a quota are charged, because the service fetches and measures them.

## Cause

The only evidence of a client was a thread name that hashes its socket's path. No file had that path any more, the name had no size, and a path does not identify a directory.

## Fix

A second thread is named after the runtime directory, and after the size of the client's bases and shared segments. A process with that name and an unknown socket is charged
to a removed domain `unknown`, if its user may join some domain. Charging every unknown socket was no option, since those of other services look the same.

`/proc/PID/mountinfo` says which directory a process reaches by the path. The service ignores a process only if a running service reaches the same one, and that is not its own.
Ignoring every other directory would have uncharged jailed VMs.

## Cost

Each paused VM counts with its bases until it resumes, even if others hold them too. The size in the name is up to 1.2 s old. Clients up to release 0.2.0 have no second name.

## Tests

`operator/recovery.rs`: `vm_of_a_removed_domain_is_charged_without_a_runtime_directory`, `paused_vm_is_charged_for_its_shared_segments_without_a_ledger` and
`vm_of_a_service_with_the_same_path_in_another_mount_namespace_is_not_charged` fail without the fix. `segments_beyond_the_quota_and_the_working_reserve_are_charged_without_a_ledger` needed none.
