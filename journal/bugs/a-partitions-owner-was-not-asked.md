# A partition's owner was not asked

Found by the tester of rights, a model.

## How it showed

The owner of a partitioned table dropped and rewrote columns of a partition that was another role's, and put triggers on it.

## Cause

Changes of columns were marked as cascaded, which waives ownership. Checks and triggers were copied after the edits had been judged.

## Fix

Columns are no longer so marked, and `authorize_partitions` judges what has been copied. Indexes still take no right to the partition, as in PostgreSQL.

## Tests

`tests/stories/privileges/owners_and_grants.story::changing_a_partitioned_table_needs_its_partitions_owner`, `tests/stories/privileges/owners_and_grants.story::a_partitions_owner_is_asked_for_just_as_in_postgresql`.
