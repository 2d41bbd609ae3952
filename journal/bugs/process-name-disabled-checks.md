# A process name that was cut within a character disabled the checks of claims

Found by an independent model tester of isolation, at c2a0c93.

## Symptom

The service believed an invented allowance of 1 TiB, and after a lost ledger it charged nothing for a paused VM.

## Cause

The kernel cuts a name to 15 bytes. The parser of `/proc/PID/status` refused the invalid UTF-8, so the process counted as hidden.

## Fix

The file is decoded lossily. It also lacks the memory figures once the main thread has exited, so the service then reads another thread's.

## Cost

None.

## Test

`operator/recovery.rs`: `paused_vm_whose_name_is_cut_within_a_character_is_charged_without_a_ledger`. It fails at c2a0c93.
