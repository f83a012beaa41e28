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

**The second case is open.** Its fix was undone, as told below.

## Tests

`no_trigger_fires_after_a_row_has_broken_a_key.py` and `foreign_keys/actions_and_checks::a_key_that_is_broken_in_the_middle_fails_a_cascade` in `tests/bugs/queries` and `tests/stories`, and `tests/stories/writes/several_writes.story`.

## Attempts to break it

A second review tried 5,000 random cascades against PostgreSQL, cascades of 8,000 rows and of 500 levels, and triggers that lock a row or undo their write. None failed that PostgreSQL accepts.

For a while, a row counted as changed if it had been written at all since the statement or the parent's action began. Another review found valid work that this failed: a tree whose trigger sets a flag
that the parent already has. PostgreSQL comes to the parent first, which was stored first, and we come to whichever key sorts first (`triggers/firing_order::a_trigger_may_touch_a_row_that_postgresql_changes_first`).
We do not know PostgreSQL's order, and a row with equal values loses nothing. So only values count again, unless [the row's own trigger has rewritten it](a-trigger-rewrote-its-own-row.md).
`a_cascade_fails_where_postgresqls_does.py` is open.

About one in 300 succeeded where PostgreSQL fails. Nearly all of those succeed there too with the keys made, or the rows stored, in another order, which its documentation leaves open.
One failed there in every order, and [was mended later](rows-that-held-each-other-were-changed.md).

A further reader compared that undoing with PostgreSQL in 196 pairs of a trigger and a statement, under both kinds of READ COMMITTED. The triggers changed a row and changed it back, deleted and inserted it, moved it,
or gave it values that are equal and not the same, such as `1.0` and `1.00`. None failed that PostgreSQL runs, lost a change, or left an orphan or a wrong index.
Those that end with the very values that they began with succeed, where PostgreSQL fails with 27000 or 23503. That is the open case.

## Cost

A table's keys are checked twice if it has an AFTER trigger whose name sorts before `RI_`. A cascade searches a table of children once more, if that has one key with an action and another without.
