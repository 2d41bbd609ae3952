# A back-out misses a VM that has spilled again

Found by an independent model tester of the service's fixes. Open, with no attempt and no test yet.

With a budget of 200 MiB and VMs of 128, 96 and 16 MiB, the first guest grew after its own `restore` and spilled 51 MiB. Every `restore` still exited with 0, in 3 of 3 runs.

`check_back_out` takes any absent page for a sign that more restores follow. It should do so only for a VM that has not been restored.
