# A client's text could reverse the lines of `status`

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

A reason with U+202E reached the terminal.

## Cause

Names were checked for characters that change the layout, but reasons only for control characters.

## Fix

Both use one test.

## Cost

None.

## Test

`kernel/bad_messages.rs`: `layout_characters_of_a_reason_do_not_reach_the_status`. It fails at c2a0c93.
