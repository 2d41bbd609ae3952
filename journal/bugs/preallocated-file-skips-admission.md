# A preallocated file with data let a guest skip admission

## Symptom

An independent model tester of the admission of several memory backends started a guest of 1,400 MiB with a used, preallocated
NVDIMM file in a budget of 512 MiB. The host then used 1,009 MiB.

## Cause

A refusal must not end a VM that has run, and `has_guest_data` took the file's old content for proof of that before the main RAM
was advised.

## Fix

In QEMU, which the library tells by the name of its executable, memory that cannot be pooled is no evidence any more. QEMU needs
none, because it enters its event loop before any hotplug.

Ignoring a file's data in every program was rejected: one without KVM whose RAM is a file shows no other sign of running, and a
refused hotplug would end it.

A later attempt took a digest of such memory at its advice, and counted only a change as evidence. The guest with the used file was then refused, as it should be.
But a program that had loaded its RAM before the advice, ran for 2 s and only read it, ended with status 75 at a refused hotplug, and
`a_refusal_ends_a_vm_only_until_its_memory_has_held_data` failed. A guest restored from a snapshot makes the same calls on the same data as a new one with a used file. Ending a
running guest is worse than admitting one too many, so the attempt was undone.

## Cost

None. A renamed QEMU, and another VMM with such a file, still skip admission.

## Tests

`a_guest_with_a_used_preallocated_file_does_not_skip_admission` in `tests/run/startup.rs` fails without the fix.
`a_refused_hotplug_does_not_end_a_guest_whose_only_ram_is_a_file` covers the other side.
`known_issue_a_used_file_lets_another_program_skip_admission` shows what remains.
