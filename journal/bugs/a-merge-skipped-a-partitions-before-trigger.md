# A MERGE skipped a partition's BEFORE trigger

Found by the tester of the SQL core, a model.

## How it showed

With two UPDATE clauses, a `BEFORE UPDATE OF` trigger fired only for the rows of the clause that set its column.

## Cause

`routed_change` took the columns of the clause, and not of the statement's operation.

## Fix

It is given the operation's.

## Test

`partitions/constraints_and_triggers::a_merge_fires_a_partitions_before_trigger_for_the_columns_of_all_its_clauses`.
