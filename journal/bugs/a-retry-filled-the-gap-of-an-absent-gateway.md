# A retry filled the gap of an absent gateway

Found by the tester of the late fixes, a model. [Absent gateways](../a-writer-until-its-outcome.md) had caused it.

## How it showed

A query drew an id, and then called `setval`. Its gateway was paused for over 30 s, so a poller took the gap for final. The gateway came back, retried the query, and committed that id (S2).

## Cause

Only a transaction that began before the gateway's return was refused. A retry is a new transaction, but it is given the earlier try's numbers if that has set the sequence.

## Fix

A try that takes numbers over is judged by when the first of them was drawn, and fails with a 40001 that is not retried. It costs a draw one comparison.

The same tester found that an owner's `DROP DATABASE … WITH (FORCE)` still asked absent gateways (S5). It no longer does, and nor does `CREATE DATABASE` after a wraparound of oids.

## Tests

`outcomes/a_retry_at_a_gateway_that_was_absent_fills_no_gap_that_a_poller_has_passed.py` and `schema/an_owners_forced_drop_goes_on_without_a_dead_gateway.py`, in `tests/bugs`.
