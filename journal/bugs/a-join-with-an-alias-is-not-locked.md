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

None yet.

## Cost

None.
