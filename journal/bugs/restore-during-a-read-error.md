# A restore during a read error lost a page

Found by an independent model tester of the request record.

## Symptom

`coldpool restore` during a read outage of 1 s killed an idle VM. Through the API, the page raised `SIGBUS` after the disk had recovered.

## Cause

The restore treated a failed read like a guest's fault, and poisoned the page.

## Fix

The page stays on the disk, and the restore fails with `EIO` and a `coldpool:` line. There is no cost.

## Tests

`explicit_restores::restore_during_a_read_error_fails_and_keeps_the_pages_on_the_disk`
