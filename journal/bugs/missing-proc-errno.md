# A missing /proc passed for a dead service

An independent model tester found that `coldpool_connect` returned `ENOENT` without `/proc`, which tells a caller to wait for
the service. The errno of the failed `open` was passed on. It is now `ENOTSUP`, at no cost, and standard error names the
file. `a_missing_proc_file_does_not_pass_for_a_missing_service` in the client's `error.rs` checks the conversion.
