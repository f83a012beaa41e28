# A change of schema that did nothing passed its open rival

Found by the tester of the remaining promises, a model.

## How it showed

While another transaction's `DROP NOT NULL` was open, `SET NOT NULL` returned at once, and nulls went in afterwards. So it was with `CREATE UNIQUE INDEX IF NOT EXISTS`, `CREATE OR REPLACE VIEW` and `DROP POLICY IF EXISTS`.

## Cause

Only a statement's difference was locked.

## Fix

Such a statement takes a shared turn on each object that it had to own, and then catches up with the schema. So only an owner can hold anybody up.

Matching the names in its text was considered. A tenant would then have waited for a namesake in every other schema.

## Cost

Two round trips for such a statement. In a block, it keeps other changes of that object waiting, as in PostgreSQL.

## Test

`schema/a_change_that_does_nothing_at_its_snapshot_meets_its_rival.py`.
