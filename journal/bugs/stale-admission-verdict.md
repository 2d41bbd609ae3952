# A registration took an earlier one's verdict

Found by independent model testers of the spill path, the service and the request record.

## Symptom

A 16 MiB registration timed out while the service was paused. When it resumed, a pending registration far above the budget succeeded,
and the VM was later stopped for lack of memory.

## Cause

A verdict names no request, and the client gave it to whichever registration was waiting.

## Fix

The client sends no `Admit` until the previous one has its verdict or the connection has ended.

| Rejected | Why |
|---|---|
| Count the verdicts | A recovering service merges requests, and answers two with one. |
| Disconnect after the timeout | That uncharges a request buffer which the paused service still holds. |
| Number the requests | Released services would not return the number. |

After a timeout, the next registration also waits for the late verdict.

## Test

`registration_failures::registration_does_not_take_the_verdict_of_one_that_timed_out`
