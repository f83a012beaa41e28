# A migration overlooked the writers of partitions

## How it showed

Of about 130 pairs of clashing transactions, each tried in every order, these committed both sides:

- One added a foreign key to a partitioned table, and the other deleted a referenced row from a partition. The key was valid, and a child had no parent.
- One added such a key, and the other attached a partition two levels down that the key should have ruled out.
- One copied a partitioned table and put the copy in its place by renaming, and the other wrote the table. That write was left in the old table.

## Cause

A transaction that changes a table, or adds a key that refers to it, is kept apart from the table's writers. It fails if what it has read there has changed, and they fail if they commit later. Both rules went by the table itself, but a partitioned table's rows are in its partitions.

## Fix

A new foreign key counts as a change of every partition of its parent. And whoever changes a partitioned table requires all that it has read in the partitions.

## Tests

`a_new_foreign_key_and_a_deletion_from_a_partition_of_its_parent_do_not_both_commit` and `a_partitioned_table_is_not_replaced_by_a_copy_that_lacks_a_write`, in the session's `partitions.rs`.
