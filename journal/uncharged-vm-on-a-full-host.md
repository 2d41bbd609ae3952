# A VM with --allow-unpooled is uncharged on a full host

A model that compared the documents with the promises found this. In the mode `on`, the service refuses a connection that
would itself exceed the budget. A VM with `--allow-unpooled` then runs, and is neither listed nor charged until a later
attempt succeeds.

The bug is open. `Hello` would have to say that the VM runs in any case; that was not attempted.
`known_issue_a_vm_with_allow_unpooled_whose_connection_does_not_fit_is_not_charged` in `tests/run/admission.rs` shows it.
