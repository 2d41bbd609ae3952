# A full runtime directory turned admission off

## Symptom

An independent model tester that recorded a host under faults filled the file system of `runtime_dir`. Six VMs then started,
uncharged, and used 675 MiB of a budget of 256, while `capacity` offered more and `doctor` passed.

## Cause

The service could not write their ledger records, and refused them with an internal error. `run` ended a VM only for a lack
of memory.

## Fix

An internal error or a lack of descriptors also ends a starting VM with status 75. `capacity` admits nothing and `doctor`
fails while that file system is full.

## Cost

Such a refusal precedes the message that names the mode, so the VM needs `--allow-unpooled` in the modes `observe` and `off`
too.

## Tests

`a_full_runtime_directory_admits_no_vm` in `tests/run/startup.rs`.
