# A worker that did not wait passed every turn

## Who found it

A tester, a model.

## How it showed

A serializable query that was sent whole got 40001 after 64 tries, beside a worker that took its row with `NOWAIT` or `SKIP LOCKED`.

## Cause

Those pass a turn at a row, and only a loss at a new row led to a turn at the table.

## Fix

Any eighth loss leads to a turn at the table. After five, the rows that the loser goes on to write are queued for exclusively, so nobody passes. That part does not lapse, since the transaction relies on it as its lock.

## Tries and cost

The turn at the table does not serve a loser that writes the row: the worker holds the row while its commit is held back, and that cycle ends the turn.

A worker may now be refused a row somewhat before the loser has come to lock it.

## Test

`tests/bugs/isolation/a_loser_gets_its_turn_beside_a_worker_that_does_not_wait.py`, and `whoever_will_not_wait_is_refused_only_a_row_that_the_loser_writes` in `crates/sql/session/tests/turns.rs`.
