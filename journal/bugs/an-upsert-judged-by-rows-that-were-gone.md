# An upsert judged by rows that were gone

## How it showed

Found by the tester of constraints, a model. `ON CONFLICT DO NOTHING` skipped rows that conflicted only with what their own statement, or its trigger, had just removed.

## Cause

The upsert kept its own record of the keys that it had taken, which only grew. The search of an exclusion constraint knew nothing of what other parts of the statement had gathered.

## Fix

Conflicts are judged by the stored rows, under a summary of the changes that are gathered and not yet written. The summary is derived from those changes, and is thrown away when they are written.
Writing them before each search would have been simpler, but a statement without routines would then read its own writes. An upsert of several rows now computes each row's keys twice.

## Tests

- [`an_upsert_is_not_excluded_by_a_row_that_its_statement_has_removed`](../../tests/stories/writes/upserts.story)
- [`an_upsert_takes_a_key_that_a_trigger_has_just_freed`](../../tests/stories/writes/upserts.story)
- The session's script `tests/stories/writes/upsert_conflicts.story`
