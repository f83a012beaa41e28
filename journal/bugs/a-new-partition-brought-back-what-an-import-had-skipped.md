# A new partition brought back what an import had skipped

## How it showed

Found by the tester of connectors, a model. Each cut-over failed at the partition's copy of a skipped index.

## Cause

A new partition's statements ran without a trial.

## Fix

All but its creation and attachment may be refused, and is then named. Defaults, checks and indexes that would fail when run are dropped again.

The first fix cut only what the partitioned table lacked. The second test showed that a partition which is detached and renamed has no such table.

## Tests

- `tests/bugs/import/a_new_partition_is_imported_without_what_its_table_had_skipped.py`
- `tests/bugs/import/an_import_follows_the_upkeep_of_partitions_that_have_views.py`

## Cost

A check of the target's schema whenever partitions are created, also during the pause.
