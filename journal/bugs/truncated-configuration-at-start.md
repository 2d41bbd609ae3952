# A start with a truncated file removed every domain

Found by a model review of the service's start, and then reproduced.

## Symptom

The service restarted while its file was being rewritten and had only its top-level keys. It deleted the identity of each declared domain.
Their VMs never evicted again, although the file was complete a moment later.

## Cause

A file without `[[domain]]` is valid, and means the domain `default`. Only a reload refused that change.

## Fix

While VMs run, a start refuses such a file if it would remove a domain, and systemd repeats the start. `domain = []` still removes them all.

An independent model tester showed that the first version also counted the directory that a removed domain can leave, and so failed every start. Only one with an identity counts now.

Starting without deleting the identities was rejected: the VMs could not reconnect either way, and a later domain of the same name would inherit them.
A file that ends between two tables, or within one, cannot be told from an intended edit. Replace the file by a rename.

## Cost

As with a syntax error, all VMs are without the service until the file is corrected.

## Test

`operator/start_conditions.rs`: `start_with_a_file_that_lacks_its_domains_removes_none_of_them` and `directory_that_a_removed_domain_has_left_prevents_no_start`.
