# Short waits for snapshots did not add up

## Who found it

The fixer of transactions, a model, had left it as the limit of [an earlier fix](each-statement-of-a-function-had-two-seconds.md).

## How it showed

At PostgreSQL's READ COMMITTED, a query's function of 25 statements waited for 4.4 s while the sequencer kept stalling for 180 ms. 0.4.0 does the same.

## Cause

A wait of under 250 ms for a snapshot was forgotten at the next one.

## Fix

Such waits now add up for the first 32 snapshots, as those for storage do for the first 32 exchanges (`state/short_read.rs`). Four round trips between the zones are taken off each, so that distance alone fails no routine. From the 33rd on, waits of 100 ms or more still add up, until the statement has read 1,000 rows or taken as many snapshots. The allowance for distance is an estimate, and was not measured between regions.

## Tries and cost

A short query now gets 40001 after 2 s of such waits, where it was answered late.

To count all 1,000 snapshots that a short read may take was not built: at 2 ms each, a loop would fail with no fault.

## Test

In `tests/bugs/outcomes`, `short_waits_for_a_functions_snapshots_end_within_two_seconds.py` and `short_waits_after_many_snapshots_end_within_two_seconds.py`.
