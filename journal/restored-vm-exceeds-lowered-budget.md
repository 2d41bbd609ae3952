# A restored VM keeps a host above a lowered budget

Open. Found by `packaging/test/run`, which fails there.

After a restart with a budget of 48 MiB, two restored VMs kept 84 MiB committed. [A restored VM's resident memory is its minimum](wrong-results-of-restore.md)
until `resume`, and the client cannot tell a reclaim for another VM from one for a deficit.

A fix needs the service to say which it is, and has not been tried.

Test: `known_issue_restored_vm_keeps_a_host_above_a_lowered_budget`.
