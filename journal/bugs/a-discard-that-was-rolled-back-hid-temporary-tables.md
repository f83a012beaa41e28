# A discard that was rolled back hid temporary tables

## Who found it

The tester of SQL, a model.

## How it showed

After `BEGIN; SAVEPOINT s; DISCARD TEMP; SELECT 1; ROLLBACK TO s`, a `DELETE` from a temporary table emptied the permanent table of that name.

## Cause

A transaction's first query gives its catalog to all earlier savepoints. It gave them the present view, which had no temporary schema.

## Fix

Each savepoint gets the view that goes with its own temporary schema.

## Tries and cost

Nothing else was tried. A session whose temporary schema was removed under it must discard that outside any savepoint.

## Test

`tests/stories/transactions/modes_and_savepoints.story::a_temporary_table_hides_its_namesake_after_a_discard_is_rolled_back`
