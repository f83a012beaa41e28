# Two migrations that find an index and rename it deadlock

Found by the tester of the fixes of rights, a model.

## How it showed

Each runs `CREATE INDEX IF NOT EXISTS` for an existing index, and then renames it. One gets 40P01. Both commit on 0.4.0.

## Cause

It is our regression. [The first statement keeps the name's turn shared](two-idle-migrations-deadlock.md), and both then want it exclusively.

## Fix

None has been tried. An exclusive turn would bring the earlier deadlock back, and a brief one would let a `DROP INDEX` pass the open migration. A rename needs another turn than a drop.

## Cost

None so far.

## Test

`schema/two_migrations_that_find_an_index_and_rename_it_do_not_deadlock.py`, which is marked.
