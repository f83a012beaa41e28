# A partition's own identity was ignored

Found by the testers of connectors and of public reports, both models.

## How it showed

Under a root's filter, updates of a partition with `REPLICA IDENTITY FULL` failed with 42P10.

## Cause

`require_followable` went by the root's identity alone.

## Fix

The partition's identity serves, as in PostgreSQL. The root's still does, since [the stream now has the old row](an-update-through-a-root-lacked-its-old-row.md) for it.

## Test

`feed/a_partitions_own_replica_identity_counts_via_its_root.py`.
