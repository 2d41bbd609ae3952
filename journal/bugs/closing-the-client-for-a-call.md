# Closing the client for `unshare`, `setns` and `setgid`

These calls fail beside the client's threads. For a program with one thread, the library restored its memory, closed the client, repeated the call and pooled the memory again.
That passed its own tests. An independent model tester of `run` then found three bugs:

| Bug | Repeats | Cause |
|---|---|---|
| After `setuid` and a `setns`, even a failing one, the VM was neither listed nor charged. The same after `setgid`, and after `unshare` of a pid namespace | 2 of 2 each | The next client starts with the new credentials, which may not create a userfaultfd or a thread |
| The call waited 15 s for a paused service | 5 of 5 | The registration thread had to finish its request first |
| A second `setns` right after the first still failed | 5 of 7 | The restarted thread was not counted yet |

The first is inherent, and a VM outside the budget is worse than a call that fails. So the change was undone, and both failures are known issues again.
The test of `setgid` also checks that the VM stays pooled after the call.
