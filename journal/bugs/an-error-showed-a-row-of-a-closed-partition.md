# An error showed a row of a closed partition

Found by the tester of rights, a model.

## How it showed

A role moved a row into the one partition that it could read, so that it broke a check there, and read the whole row in the error.

## Cause

The detail went by the rights to the partition that refused the row.

## Fix

A write through a partitioned table drops such a detail, unless the role may read all of the table that it names. Whoever may read a parent now gets the details of its partitions.

## Tests

`tests/bugs/access/an_error_in_a_partition_shows_no_unreadable_row.py`.
