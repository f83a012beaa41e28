# A statement that had waited saw its rival's other rows

## How it showed

Under PostgreSQL's READ COMMITTED, after a wait for a row:

- A subquery in `SET`, in `RETURNING` or among a locking query's outputs saw the rival's commit.
- A query with `ORDER BY` and no `LIMIT` was sorted by the new values.
- A statement that was [run again whole](a-second-run-met-new-rows.md) took a row whose `NOT EXISTS` the rival had made true, and found new partners in a range of an index.
- A lone update of a counter added to a row that had been deleted and inserted again.

## Cause

A [second look](a-waiting-write-starts-afresh.md) ended once the rows were found, and gave them in its own order. Those two kinds of join did not look at a changed row as it was found.
A delta whose row had been replaced moved its snapshot past that, whatever had replaced it.

## Fix

- After a second look, the rest of the statement reads at the first snapshot too. A write with a locking subquery is run again as at first, so that only the rows which it locks are newer.
- A second look's rows keep the places that they had.
- An anti-join, or an outer join under `IS NULL`, drops a row that had a partner at first. A lookup keeps to the keys that it had at first.
- If the snapshot of a lone update's deltas has moved, the checkers are asked whether one of its rows has been deleted. It is then run again with locks.

## Tests

In `tests/stories`: `waits/rechecked_rows::a_waiting_update_computes_and_finds_as_postgresql_does`, `waits/rechecked_rows::a_waiting_query_gives_its_rows_in_the_order_that_it_found`, `waits/joins_and_subqueries::a_waiting_anti_join_or_volatile_loop_keeps_to_its_rows`,
`waits/rechecked_rows::every_part_of_a_waiting_statement_keeps_to_its_rows` and `locks/row_locks::a_lone_counter_spares_a_row_that_came_back_and_no_other`.

## Attempts to break it

A second review compared 84 cases of cascades, triggers, upserts and changes of schema during the wait with PostgreSQL, and found none that the fix had made worse.
Counters at both levels lost nothing and got no 40001 while checkers were killed and scaled. [Joins still gave a changed row new partners](a-changed-row-got-new-partners.md).

The isolation spec `deadlock-hard` stalled in 16 of 48 runs, and in 20 of 48 before the fix. Each time the deadlock had been broken, but with another victim than the tester waits for.

## Cost

At this level only: one more round trip for a lone counter whose row somebody has replaced, and none for deltas that pass each other. After a wait, subqueries read from storage and not from the gateway's cache.
