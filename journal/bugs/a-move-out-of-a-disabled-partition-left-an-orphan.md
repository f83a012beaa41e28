# A move out of a disabled partition left an orphan

Found by the tester of the fixes of transactions, a model. Class S2. Under `NO ACTION` it is in 0.5.0. Under `CASCADE` it came with [the ends of foreign keys](../the-ends-of-foreign-keys.md), and was never released.

**Cause.** A move between partitions is written as a deletion from the leaf, whose end of the key was off. PostgreSQL fires the partitioned table's own trigger for a move.

**Fix.** Such a move gets 0A000 if the leaf's end is off and the table's is on. That takes a superuser who disables one partition's triggers, and an update of a partition key that a foreign key refers to.

**Test.** `constraints/a_row_that_leaves_a_disabled_partition_is_checked_by_its_table.py`.

**Open.** The finder's script had a third case, with another cause: `ALTER COLUMN … TYPE` to the same type does not add the key anew, so it stays off. That is now `constraints/a_key_whose_column_is_given_its_own_type_is_turned_on_again.py`, which is marked.
