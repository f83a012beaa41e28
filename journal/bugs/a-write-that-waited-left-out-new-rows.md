# A write that had waited left out rows of its own snapshot

## How it showed

Six clients ran random `SERIALIZABLE` transactions, which were then replayed on PostgreSQL in the order of the feed. In 2 runs of 11, an `UPDATE` had changed one row too few.

The shortest case has two sessions. One changes row 1, and inserts row 3 with a copy of row 2's value. The other updates all rows, and waits for row 1. Both commit, and row 3 keeps
the old value, which no serial order allows. Snapshot isolation was broken too: after `DELETE FROM t` the same transaction could still see rows. Release 0.3 does not have the fault.

## Cause

[A statement that has waited](a-second-run-finds-other-rows.md) remembers the rows that it found, at every level. READ COMMITTED keeps to them. The other levels only count how often new ones
appear, so that the statement ends. When READ COMMITTED stopped taking new rows in any case, the code that took them was removed, though the other levels ran through it as well.
Their snapshot had moved past the new rows, so the check at commit found nothing changed.

## Fix

Outside READ COMMITTED the statement takes every row of the snapshot to which it has moved. New rows in 32 runs end it with 40001.

## Tests

`a_write_that_moves_its_snapshot_takes_the_rows_that_are_new_there` in `crates/sql/session/tests/isolation.rs`. No earlier story had a rival that both held one row and added another at these levels.

The simulator's scenario `gates` now has such a rival, and a mutant that leaves the new rows out. Planted by hand behind a switch, it fails seed 0 with "a lamp left out", and that seed passes without it.
