# Two migrations that find nothing to do can deadlock

Found by the tester of the fixes before, a model.

## How it showed

Two blocks that run `CREATE INDEX IF NOT EXISTS` for existing indexes, in opposite orders, get 40P01. 0.4.0 and PostgreSQL run both.

## Cause

It is our regression: [such a statement now takes an exclusive turn](a-change-that-did-nothing-passed-its-rival.md). That stays, since the lost change was worse.

## Fix

None has been tried yet.

## Cost

None so far.

## Test

`schema/two_migrations_that_find_their_indexes_in_another_order_do_not_deadlock.py`, which is marked.
