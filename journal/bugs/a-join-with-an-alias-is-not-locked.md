# FOR UPDATE of a join with an alias locked nothing

## How it showed

`SELECT … FROM (a JOIN b …) AS j FOR UPDATE` succeeded, and a rival got the same rows.

## Cause

The alias hides the tables within the join, and the locking clause passed over the join itself.

## Fix

Such a join says what is lockable in it, as a subquery does.

## Tests

`for_update_reaches_the_tables_of_a_join_with_an_alias` in `crates/sql/session/tests/lock_holders.rs`, and its reproduction in `tests/bugs/locks`.

## Attempts to break it

A second engineer, who did not write the fix, tried nested aliases, a view or a lateral subquery in the join, renamed columns, an alias of `USING`, `OF` and `SKIP LOCKED`. The same rows were locked as in PostgreSQL. The one difference: the nullable side of an outer join [was accepted](the-nullable-side-of-a-join-is-locked.md), with or without an alias.

## Cost

None.
