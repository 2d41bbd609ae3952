# A line on standard error was written under the pager's lock

Found by a model that read the fix for [a log file on a frozen disk](log-file-blocked-the-control-thread.md).

## Symptom

A program called `restore_range` on a damaged page while its standard error was a file on a frozen disk. No fault of the VM was resolved until the thaw.
A thread of the library held the lock for up to 2 s per line instead.

## Cause

Three messages were printed under the lock: for a lost page, for a spilled page that a restore cannot read, and for a leftover staging page.
The one for a refused segment was printed under the lock of the descriptor scan.

## Fix

The pager queues its messages, and the thread that releases the lock prints them. A lost page is poisoned, and the VM stopped, only after its line is written or 10 s have passed.
Leaving the lines to the control thread was rejected: the VM stops after 500 ms without that thread, and would then lose the line.

The last line before an abort is still written directly, and mostly under the lock. That process is ending, and no fault may be resolved meanwhile.

## Cost

Each access to a lost page waits for the lines that are being written.

## Test

`corruption::other_pages_return_while_the_line_about_a_lost_page_waits_for_a_frozen_log`
