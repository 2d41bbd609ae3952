# Tests that raced with their own pause

## How it showed

`base_that_is_configured_again_reuses_its_retired_copy` failed once in a full run of the developers: its paused VM held no base.

## Cause

The testbed's `pause` only sent `SIGSTOP`. The kernel wakes one thread for that signal, and the others run until that thread is scheduled.
On a loaded machine, a "paused" VM or service could therefore still answer. That this caused the one failure is inferred, because it did not repeat.

## Fix

`pause` waits until one thread has stopped, from when no other can return to its program. It cannot wait for all, because a thread whose system call
waits for a page never stops. Fault rounds still only send the signal, so their timing is unchanged.

## Two other tests that assumed an idle machine

- `the_table_shows_the_values_of_the_model` compared one VM's stall time with the host's, but the other VM can stall too. It now compares it with that of the VM's domain.
- `idle_vm_reports_its_lower_minimum_once_a_full_disk_has_space_again` assumed that the client reserves no spill space before its first grant.
  It now allows less than 8 MiB, and requires the minimum to fall by half afterwards.

An independent model reviewer checked both changes.
