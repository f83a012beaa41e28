# A cut-over went ahead without a partition's own key

## How it showed

Found by the tester who tried to break the fixes of the feed and the import, a model. The target lacked a partition's new unique index and check, and took duplicates.

## Cause

The comparison exempted every part of a partition, though the importer alters none that stays. It did not read a partition's own defaults and `NOT NULL` at all.

## Fix

Only the partition itself is exempt. Its parts are compared as any table's.

## Tests

- `tests/bugs/import/a_cut_over_does_not_go_ahead_without_a_partitions_own_key.py`
- `tests/bugs/import/a_cut_over_is_refused_until_the_target_has_each_change.py`
