# Keys were checked only after the whole cascade

## How it showed

Statements succeeded that PostgreSQL fails. None left an orphan.

- A row broke a foreign key, and a later row's trigger or a deeper cascade mended it (23503).
- A BEFORE trigger rewrote a child that the cascade had yet to reach, with the values that it had (27000).

## Cause

A broken key was left to the statement's last check. A child counted as changed only if its values differed.

## Fix

Where triggers could tell, a row that breaks a key fails in its turn (`Round::play`). If an action of the same round could still mend the key, it fails at the end of that round, as it does without triggers.
PostgreSQL goes by the order in which the keys were made, which an import or several sessions may not have kept. So we fail only where it would in any order of the actions.

A child counts as changed if it has been written since its parent's action began.

## Tests

`no_trigger_fires_after_a_row_has_broken_a_key.py` and `a_cascade_fails_where_postgresqls_does.py` in `tests/bugs/queries`, and `crates/sql/session/tests/scripts/several_writes.sql`.

## Attempts to break it

A second reader tried 5,000 random cascades against PostgreSQL, cascades of 8,000 rows and of 500 levels, and triggers that lock a row or undo their write. None failed that PostgreSQL accepts.

A statement's own row could still be rewritten with equal values. That fails with 27000 too now (`before_own_row`, and `a_row_that_a_trigger_has_rewritten_is_not_changed_again.py`).

About one in 300 succeeded where PostgreSQL fails. Nearly all of those succeed there too with the keys made, or the rows stored, in another order, which its documentation leaves open.
One failed there in every order, and **is open**: `parents_that_hold_each_other_are_not_deleted_together.py`.

## Cost

A table's keys are checked twice if it has an AFTER trigger whose name sorts before `RI_`. A cascade searches a table of children once more, if that has one key with an action and another without.
