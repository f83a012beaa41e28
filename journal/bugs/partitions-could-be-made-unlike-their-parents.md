# Partitions could be made unlike their parents

## How it showed

Found by the tester of constraints and by the tester of open leads, both models. `ONLY` was ignored for checks and renames, and tables were attached that PostgreSQL rejects.

## Cause

Each statement had its own list of refusals.

## Fix

The check of families compares generated columns, the names of checks, the deferral of foreign keys, and looks for transition tables. `ONLY` and a `NO INHERIT` check leave no trace in the result, so those are refused where they are met.

## Tests

- [`changes_of_partitions_that_postgresql_rejects_are_rejected`](../../tests/bugs/constraints/changes_of_partitions_that_postgresql_rejects_are_rejected.py)
- [`a_table_that_cannot_be_a_partition_is_not_attached`](../../tests/bugs/constraints/a_table_that_cannot_be_a_partition_is_not_attached.py)
- The session's script `partition_families.sql`
