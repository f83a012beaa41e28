# A lone statement that was behind its position was not run again

Found by a tester of the fixes, a model. It came with [the last fix of `pg_current_wal_lsn()`](the-current-lsn-was-ahead-of-the-snapshot.md).

## How it showed

A routine read a table, asked for the position, and read the table again. After one commit in between, its lone statement got 40001.

## Cause

The gateway did not count that failure among those that a fresh transaction mends.

## Fix

It does now (`has_lost`), up to 16 times. The limit is low since no turn keeps writers away from a reader. Cost: the time of those runs.

**Still open:** if every run meets a commit, the client still gets 40001. Two cures were rejected on paper, since each trades the error for a wrong answer. To give the snapshot as the position would put it behind acknowledged commits. To let the second read pass would miss commits before the position.

A third was built: the failure counted as a conflict, so that the statement got a turn at the table after eight losses. The reproduction held, and the writer's insert waited for 0.52 s, the length of the query.
So a monitor that only reads could stop all of a table's commits for up to 30 s. That is worse than its own 40001, and it was undone.

## Tests

`feed/a_lone_statement_that_asks_for_the_position_needs_no_retry.py`. `feed/a_lone_statement_that_asks_for_the_position_outlasts_a_busy_table.py` is expected to fail.
