# `set` reports the error of another command

Open, and without a test. Found by an independent model tester of the request record.

`set` during a `restore` that then failed exited with 1 and the restore's message. In three concurrent loads, 10 of 179 `set` commands reported another command's error.
The cause was not traced; a VM has one pending flag and one last error for all commands. No fix has been tried.
