# The current LSN was ahead of its transaction's snapshot

Found by the tester of clients and connectors, a model.

## How it showed

Debezium missed 23 to 42 rows in each of four runs, when it took its first snapshot beside a slot that existed.

## Cause

It reads the catalog, `pg_current_wal_lsn()` and the tables in one transaction at READ COMMITTED, and counts on later statements seeing all up to that position. Here that level keeps its first snapshot, and the function took a new one.

## Fix

At READ COMMITTED the function gives the position of the transaction's snapshot. At the levels at which PostgreSQL keeps its snapshot too, it is still the present one.

That alone made the position stand still for a monitor in an open transaction, as a tester of the fix showed (`feed/the_current_lsn_is_not_behind_an_acknowledged_commit.py`). So the call first moves the snapshot to the present, where it can.

Cost: where it cannot, the position is behind. No answer has both of PostgreSQL's properties there, and this one loses nothing.

## Test

`tests/bugs/feed/debeziums_snapshot_beside_an_existing_slot_misses_no_commit.py`

## A second regression

I first moved the snapshot whenever the rows that had been read were unchanged. The next tester showed that this moved a cursor that had read nothing yet (`transactions/asking_for_the_current_lsn_moves_no_cursor.py`). It now moves only if no table has been used. The rest is marked: `feed/the_current_lsn_is_not_behind_after_a_table_was_read.py`. That is worse than 0.4.0, and is kept because 0.4.0's answer loses commits.

A third tester's cursor read its table through a function, and so had used none. Any open cursor now keeps the snapshot: `transactions/asking_for_the_current_lsn_moves_no_cursor_over_a_function.py`.

## The position is the present one again

Three things are wanted: the position covers every acknowledged commit, later statements see all before it, and the transaction has one snapshot. If a row that was read has changed, and is read again, no answer has all three. That statement now fails with 40001, and nothing else gives way.

The call gives the present position, and the transaction remembers it (`state/told.rs`). Before the next statement that reads a table, open cursors are run ahead and the snapshot tries to move there.
If it cannot, each lookup is also made at that position, and must give the same answer. A volatile routine's later statements are held to that too.

Two options were rejected on paper. To move the snapshot unchecked would break snapshot isolation. To fail every later read would also stop those of tables that have not changed.

Cost: a transaction that reads a busy table, asks for the position, and reads that table again fails, where the first fix let it succeed. Storage may end the two pages of a long scan at different rows, which also counts as a difference.

Tests: the marked one, and `no_statement_misses_a_commit_before_a_told_position` in `round_trips.rs`.

A tester of that fix, a model, found three gaps. They cost nothing more, except that any change of schema before the position now fails the reads of a snapshot that cannot move.

| gap | fix | test in `tests/bugs/feed` |
|---|---|---|
| Only queries and `COPY` heeded the position | Every statement does, unless it is known to read nothing | `a_table_made_from_a_query_misses_no_commit_before_the_told_position.py` |
| The old catalog did not know a new partition, so nothing was compared | The schema must be the same at both | `a_new_partition_is_not_missed_after_the_told_position.py` |
| I had let a lone statement give its snapshot, which stands still in a routine that waits | It gives the present too | `the_current_lsn_moves_within_a_lone_statement.py` |
