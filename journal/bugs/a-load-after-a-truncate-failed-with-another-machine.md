# A load after a TRUNCATE fails with another machine

**Open.** A fix was made and taken back, because it let two holders of conflicting locks both commit.

## How it showed

With PostgreSQL's READ COMMITTED, a transaction that truncates a table and loads it gets 40001 when a machine dies that has a checker and another gateway. It has no rival.

## Cause

A `TRUNCATE`, like any change of a table, keeps writers out. That lock goes with the checker, and is [regained](a-load-lost-its-tables-lock.md) only on the word of every gateway.
A client of the dead one may have passed it.

## The fix that was tried

In bf32a26a, storage spoke for the dead gateway. Each node logs the keys that each epoch has changed, and was made to log the rows that a commit had locked `FOR UPDATE` too.
Once the lock was held again, that log was searched for the table's keys. The load then committed, and no rival's row was lost.

## Attempts to break it

A second review had a rival take each kind of conflicting lock while the holder's was lost, commit, and lose its gateway. In 23 of 42 cases the holder committed too, which D26 and D113 forbid:

- `FOR UPDATE` and `FOR NO KEY UPDATE`, by a rival that wrote nothing
- `FOR SHARE`, `FOR KEY SHARE` and the weak modes of `LOCK TABLE`, also by one that wrote elsewhere
- a new child of one of the table's rows

More keys in the log would not close that. A transaction that writes nothing commits with its checkers alone, so what it held dies with them and its gateway.
It would have to wait for a durable commit of its own, as a `LOCK TABLE` that keeps writers out does. That would fall on every locking query of such a database, also on each poll of an empty queue.
A 40001 after the loss of a machine is the lesser harm. The search of the log was not attacked further.

## Tests

- `tests/bugs/schema/a_load_after_a_truncate_outlasts_another_machine.py` shows the bug, and is expected to fail.
- `tests/bugs/locks/a_table_is_not_regained_past_a_locker_at_a_dead_gateway.py` has the 42 cases, which any further fix must pass.

## Cost

None, since nothing of the fix is left.
