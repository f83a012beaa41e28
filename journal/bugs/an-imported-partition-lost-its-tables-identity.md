# An imported partition lost its table's identity

## How it showed

Found by the tester of open leads, a model. After an import from PostgreSQL 18, an `INSERT` into a partition failed with 23502.

## Cause

From version 17 on a partition shares the identity, and no dump says so. The target follows version 15.

## Fix

The switch gives each such partition a default from the same sequence, and names what still differs: the right to that sequence, and that the column may be set. To share identities in the target was rejected, since it would change what existing partitions do.

## Tests

- `tests/bugs/import/a_partition_from_postgresql_18_keeps_its_identity.py`
