# A partition's own keys were switched with its table

Found by the tester of the late fixes, a model. [The fix for the ends of keys](../the-ends-of-foreign-keys.md) had caused it.

## How it showed

`DISABLE TRIGGER ALL` on a partitioned table also turned off a key that one partition had by itself, or that referred to that partition, so writes left orphans (S2). `ENABLE` turned such a key on.

## Cause

Each partition had all its ends switched. PostgreSQL reaches only the copies of the table's own triggers.

## Fix

A partition's end is switched if the table has one that comes from the same declared key. The others keep their state. Before `ledgerline upgrade`, a partition that would be left with some on and some off is refused, as for a new key.

## Test

`foreign_keys/turned_off::switching_a_partitioned_tables_triggers_spares_a_partitions_own_keys`.
