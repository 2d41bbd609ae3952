# A failed restore keeps displacing neighbors

Found by an independent model tester of the service's fixes. Open, with no attempt and no test yet.

After a `restore` had failed on a full host, the VM grew through faults until each neighbor had 4 MiB resident, in 4 of 4 runs. `resume` prevents it, and release 0.2.0 did not do it.

By reading, [the limit that funds a restore](restore-got-only-a-fair-share.md), `restore_limit_bytes`, is cleared only by the next command.
