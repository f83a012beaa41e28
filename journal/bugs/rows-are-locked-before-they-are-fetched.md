# Rows were locked that nobody fetched

## How it showed

`SELECT … INTO … FOR UPDATE SKIP LOCKED` locked every free job, and so did a subquery or a `WITH` query under a `LIMIT`. Such a `WITH` query also had all of its effects.

## Cause

The locking operator knew only its own `LIMIT`, and a `WITH` query was run to its end before its first row was used.

## Fix

A consumer that may stop early says so to the operators below it. A `WITH` query that has one reader, under a `LIMIT`, makes its rows as they are asked for.

## Tests

`a_row_is_locked_only_when_it_is_fetched` in `crates/sql/session/tests/lock_holders.rs`, and two reproductions in `tests/bugs/locks`.

## Attempts to break it

A second engineer, who did not write the fix, ran about 500 random transactions of locking statements, savepoints and exception blocks beside PostgreSQL 15, and compared after each statement what a rival could lock.
`EXISTS` and a condition outside a subquery [still locked too much](a-subquery-locks-rows-that-are-not-wanted.md). So did [a `WITH` query that is read twice](a-cursor-locks-rows-that-are-not-fetched.md).

## Cost

A round trip for each row where a filter or a join lies between the lock and the `LIMIT`.
