# Transfers starved at the pin reserve

## How it showed

`buffers_that_other_threads_reuse_take_turns_within_the_minimum_allowance` made no progress for 120 s in about one of twelve full runs of the tests.
An independent model tester of the pager had seen transfers wait for 181 s, and a vCPU for 42 s.

## Cause

The guess was that holders of a loan overtake the oldest waiter forever. A build that printed each choice of an owner confirmed that, but it was the least of three causes.

| Cause | Trace |
|---|---|
| Any thread that began to wait after the oldest loan counted as its holder. A small loan was left alone while the reserve counted as whole, so in time that was every thread | One run in ten on 32 cores stalled. Six wrong guesses within 0.3 s used up the reserve, each with a new buffer. Each further owner then waited 10 s for its overdraft, and the real holders were last in the queue |
| A real holder whose next page had once been recalled counted as none | Two holders waited 15 s while the others were tried. The oldest fault waited 23 s |
| The queue was one of faults. The few pages that spilling frees go to the oldest, whose thread then faults on its next page, behind all others | In a run of 507 turns, one buffer got 2 and another 40 |

## Fix

- The queue is one of threads. A thread keeps its position until it has owned the reserve.
- A holder is recognized by a fault just behind a lent page or, for scattered buffers, as the first thread to wait after the loan's last use. It gets every other turn
  even while the reserve counts as whole, so loans end early.
- The head of the queue is overtaken for at most 1 s while half of the reserve is free, and otherwise for 10 s. A vCPU needs no free reserve after 10 s.
- A turn ends after more faults than one transfer can pin.

## Cost

A guest that never leaves a gap between the transfers of a buffer holds it like a long-term pin. After 10 s the next transfer then begins anyway, and may need the overdraft.

## Tests

`thread_that_reuses_a_lent_buffer_precedes_new_transfers`, `transfer_that_gets_a_single_page_keeps_its_position_in_the_queue` and
`holder_of_a_loan_overtakes_each_waiter_for_a_bounded_time` are deterministic. The test that timed out is unchanged. It passed every run on a loaded machine:

| Runs | Minimum | Median | p90 | p99 | Maximum |
|---|---|---|---|---|---|
| 216, 24 at a time on 4 cores | 22 s | 43 s | 62 s | 76 s | 79 s |
| 200, one at a time on 32 cores | 7 s | 12 s | 16 s | 29 s | 36 s |

The wait is bounded, but not short. With 128 scattered buffers in huge pages on saturated cores, a third of the threads still waited for their first turn after 90 s, and an access took 27 s.
