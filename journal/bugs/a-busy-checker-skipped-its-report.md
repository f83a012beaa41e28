# A busy checker skipped its report, and passed for dead

Found by the suite, once the roll call had shifted the simulator's start by a few milliseconds.

## How it showed

`a_crowd_waits_in_its_gateway_for_a_checker_that_is_behind` failed. With the crowd's arrival varied, 7 of 17 runs did, so the test had held by luck.

## Cause

A report is due 50 ms after the start of the turn that sent the last. A turn of 30 ms, and then turns of 118 and 208 ms, gave 326 ms of silence.

## Fix

A checker reports in every turn that follows one of 10 ms.

The first guess was that gateways let the crowd grow too fast. Each change of that made the one test pass, and changed nothing over 100 arrivals:

| change | arrivals that fail, of 100 |
|---|---|
| The least share at once, after a late ping | 40 |
| That, and congestion that lasts until a checker says otherwise | 40 |
| Both, and 4 permits at least in place of 8 | 65 |
| The report alone, which is kept | 17 |
| The report, and the least share at once | 14 |

The 17 had [two further causes](a-busy-checkers-report-showed-no-movement.md).

## Test

That test.
