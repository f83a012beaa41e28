# A publication missed a partition that was made meanwhile

## How it showed

A publication of a schema, and a partition of one of its tables in another schema, both committed if they overlapped. The feed then lacked that partition's changes.

## Cause

The pair is refused by whichever comes second. They wrote no row in common, so neither was second.

## Fix

Each touches a key of its kind, and requires that none of the other kind has been touched. Two changes of the same kind do not meet.

## Test

`tests/bugs/feed/a_partition_that_is_made_beside_a_publication_of_its_parents_schema_is_published.py`
