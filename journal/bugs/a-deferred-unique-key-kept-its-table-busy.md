# A deferred unique key kept its table busy

Found by the tester of the core, a model.

## How it showed

After any write under a deferred unique or exclusion constraint, the transaction's `CREATE INDEX`, `ALTER TABLE`, `TRUNCATE` and `DROP TABLE` got 55006. 0.4.0 does the same.

## Cause

Every new row was put off until the commit. PostgreSQL puts off only a row that has met a rival.

## Fix

A change of schema first checks the rows that were put off, and discharges each constraint that holds. Writes cost no more than before.

Just to let the change pass would be wrong: a pending check knows rows by their primary keys, which the change may replace. Unlike PostgreSQL, we also let it pass if a duplicate has been mended since.

## Test

`constraints/deferred_constraints::a_table_can_be_changed_after_a_write_under_a_deferred_unique_constraint`, and the story `tests/stories/constraints/pending_checks.story`.
