# An old index kept its wrong reading, and passed it on

Found by the testers of the operator's tools and of the fix before, both models.

## How it showed

After the upgrade from 0.4.0, a unique index `WHERE rate IN (1.1, 2.2, usual)` on a `real` admitted duplicates that its text forbids. So did its copies in new partitions and `LIKE` tables.

## Cause

[Stored SQL keeps the rules that it was written under](three-fixes-changed-what-old-indexes-compute.md). Nothing ever gave an index the new ones, not even `REINDEX`.

## Fix

A copy and a rebuilt index take the cluster's rules. `ledgerline upgrade` binds each index by both, and runs `REINDEX` for those that differ. If one has duplicates, it names the index and the key, fails, and can be run again.

Refusing the rows on which the two readings differ was considered. In the reproduction that is every row, so the upgrade would have stopped all writes.

The tester of this fix found that an upsert no longer matched an index's expression that had other rules than its own, as in an old routine. Its keys are now bound by both, as its condition was (`backup/an_upsert_finds_the_index_that_the_upgrade_rebuilt.py`).

An old check, view or routine keeps its meaning, since rows were admitted by it. So does the check that a new partition inherits.

## Cost

`upgrade` reads the catalog, and takes as long as those rebuilds. No commit or read is touched.

## Test

`backup/an_old_index_with_a_list_of_reals_does_what_it_says.py`, `backup/a_new_partition_of_an_old_table_has_the_index_that_it_says.py`, `backup/an_upgrade_names_the_old_index_that_it_cannot_rebuild.py`, and three mutants.
