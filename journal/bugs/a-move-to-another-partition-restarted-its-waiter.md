# A move to another partition restarted its waiter

## Who found it

The tester of constraints, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, a `DELETE` with a join waited for a row that moved to another partition. It also deleted a row that was added meanwhile.

## Cause

No scan could give a row of another partition, so the statement forgot its first run.

## Fix

The old partition gives the row as it was, which keeps its place in the order. The new partition's plan then tests it as it is (`locking/migrants.rs`).

## Tries and cost

PostgreSQL fails with 40001 here. That would have been simpler, but such statements succeed in 0.4.0.

## Test

`tests/stories/waits/rechecked_rows.story::a_join_that_has_waited_for_a_moving_row_takes_no_new_rows`, and `crates/sql/session/tests/after_waits.rs`.
