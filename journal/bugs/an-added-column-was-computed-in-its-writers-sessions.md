# An added column was computed in its writers' sessions

Found by the tester of the SQL core, a model.

## How it showed

After `ADD seen timestamp DEFAULT clock_timestamp()`, the rows that a writer in Tokyo had touched meanwhile were nine hours off.

## Cause

Writers keep a rewrite's copies current, and `can_succeed` let an added column's value be anything.

## Fix

Each part of the value must be immutable, or a call that is known to ask nothing of the session. The first list of those was too short, which the tester of the fix showed with `concat` and `+ interval '1 hour'` (`schema/a_default_that_asks_nothing_of_the_session_is_added_beside_writers.py`). Any other such rewrite fails with 40001 beside writers, as the manual already said for casts. That is its cost.

## Test

`schema/a_column_that_is_added_beside_writers_has_the_values_of_its_migrations_session.py`.
