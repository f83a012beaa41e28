# A change of schema that did nothing passed its open rival

Found by the tester of the remaining promises, a model.

## How it showed

While another transaction's `DROP NOT NULL` was open, `SET NOT NULL` returned at once, and nulls went in afterwards. So it was with `CREATE UNIQUE INDEX IF NOT EXISTS`, `CREATE OR REPLACE VIEW` and `DROP POLICY IF EXISTS`.

## Cause

Only a statement's difference was locked.

## Fix

Such a statement takes the turn of each object that it had to own, and of its partitions, and then catches up with the schema. So only an owner can hold anybody up.

The first form took a shared turn, and its tester showed that two copies of one migration then deadlock. It also missed partitions, an open `OWNER TO`, and a default that proved to be the same only once it was resolved.

Matching the names in its text was considered. A tenant would then have waited for a namesake in every other schema.

## Cost

Two round trips for such a statement. In a block, it keeps other changes of that object waiting, [with exceptions](two-idle-migrations-deadlock.md).

## Test

`schema/concurrent_migrations::a_change_that_does_nothing_at_its_snapshot_meets_its_rival`, `…_meets_a_rival_on_a_partition_or_an_owner.py`, and `schema/concurrent_migrations::two_migrations_that_begin_with_a_change_that_does_nothing_do_not_deadlock`.
