# A fork handler closed the descriptors of the child's own client

## Symptom

`fork_handlers_that_precede_the_first_advice_can_change_mappings` failed by chance: the child aborted with "owned file descriptor already closed".

## Cause

Handlers run in the child in the order of their registration. An early one of the program started a thread, which ended the child's dormancy. If its new client had connected before
the library's last handler ran, that handler closed the new socket and segments together with the parent's. The child could so lose evicted pages.

## Fix

The descriptors are closed once per `fork`, at the latest when the library first notices that it is in the child. A flag marks that, since pids can be equal in two namespaces.

## Cost

None.

## Tests

`a_child_keeps_the_client_that_an_early_fork_handler_has_started` in `tests/run/deadlocks.rs` holds the early handler until the child's pages are evicted, and fails without the fix.
