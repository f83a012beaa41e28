# A changed row got new partners

## How it showed

Under PostgreSQL's READ COMMITTED:

- After a wait, `UPDATE … FROM`, `DELETE … USING` or a locking join without `LIMIT` paired a changed row with rows that it had not matched at first.
- A waiting write took every row that had been inserted meanwhile, if any primary key of its table had been changed too.
- A loop over `SKIP LOCKED` left out a free row that had changed, or locked all its rows at once, if the lock was in a `WITH` query that is read twice, or beside a volatile function in `FROM`.

## Cause

A [second look](a-waiting-write-starts-afresh.md) knew the keys that it had found, but not the rows as they were. One marker stood for all moves in a table.
And those two shapes of loop had no way to [test a row again](a-loop-did-not-test-a-changed-row-again.md).

## Fix

- A second look with a join reads as [a second run](a-second-run-met-new-rows.md) does, which sees each changed row both ways.
- A move also touches a marker in the bucket of its new key. A second look takes a row that it had not found only if that bucket's marker was touched.
- The candidates of a `WITH` query take their turns as other rows of a loop do. The values of a function in `FROM` that depends on no row are kept for a second test.

## Tests

In `tests/stories`: `waits/joins_and_subqueries::a_waiting_join_gives_a_changed_row_no_new_partner`, `waits/rechecked_rows::a_waiting_write_tells_a_moved_row_from_a_new_one`,
`a_loop_over_a_with_query_that_is_read_twice_locks_each_row_in_its_turn.py` and `a_loop_over_a_with_query_that_is_read_twice_takes_a_changed_row.py`.

[`NOT EXISTS`, `IN` and volatile functions](a-changed-row-was-tested-too-far.md) were mended later. One difference from PostgreSQL is left on purpose, since its manual does not describe it:
a locking query may return a row that a function among its outputs has changed.

## Attempts to break it

A second review compared 100 cases with PostgreSQL: inner, outer, lateral and self joins, cascades and loops. None had become worse, and ten better. No update was lost [under load](a-waiting-write-missed-a-moving-row.md#attempts-to-break-it).
Transactions that move many keys side by side got no new conflict at any level. Where a primary key of the table has changed, the rows were still joined anew, until [a later fix](a-moved-row-could-not-be-told-from-a-new-one.md).

## Cost

After a wait, a join reads its target's rows twice. A transaction that changes primary keys touches up to 256 more keys for each table, and a second look may ask about as many.
