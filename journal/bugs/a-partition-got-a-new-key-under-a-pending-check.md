# A partition got a new key under a pending check

## How it showed

Found by the model that was fixing constraints, as it read the code. A transaction could make a duplicate under a deferred constraint, and then add or drop the partitioned table's primary key.

## Cause

The pending check knows its rows by their primary keys, and would miss them after the rewrite. Only the table that was named had to be idle.

## Fix

Every table that gets or loses its key through another must be idle, or the statement fails with 55006.

## Tests

- `a_partition_gets_no_new_key_under_a_check_that_knows_its_rows_by_the_old`
