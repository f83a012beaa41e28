# Partitions could be made unlike their parents

## How it showed

Found by the tester of constraints and by the tester of open leads, both models. `ONLY` was ignored for checks and renames, and tables were attached that PostgreSQL rejects.

## Cause

Each statement had its own list of refusals.

## Fix

The check of families compares generated columns, the names of checks, the deferral of foreign keys, and looks for transition tables. `ONLY` and a `NO INHERIT` check leave no trace in the result, so those are refused where they are met.

## Tests

- [`changes_of_partitions_that_postgresql_rejects_are_rejected`](../../tests/stories/partitions/constraints_and_triggers.story)
- [`a_table_that_cannot_be_a_partition_is_not_attached`](../../tests/stories/partitions/constraints_and_triggers.story)
- The session's script `tests/stories/partitions/partition_families.story`
