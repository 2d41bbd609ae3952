# An idle VM that exceeded its allowance used a whole core

## How it showed

An independent model tester of the service started a VM on a full host, where it ran unpooled with an allowance of about 0. Two of its client's threads
woke each other 40,000 times a second.

## Cause

The client's fixed overhead exceeded that allowance, so the spill thread searched for a victim, found none, set a delay of 100 ms and woke the control thread.
No fault was waiting, so that thread ended the shortage that had never begun, which cleared the delay.

## Fix

Only the start and the end of a shortage clear the delay, and an excess without a page in RAM starts no search. It costs nothing.

## Test

`excess_without_a_victim_is_searched_again_only_after_a_delay`.
