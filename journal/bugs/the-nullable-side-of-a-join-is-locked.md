# The nullable side of an outer join could be locked

## How it showed

`FOR UPDATE` was accepted there, where PostgreSQL refuses it because there may be no row to lock.

## Cause

Nothing looked for it.

## Fix

It is refused with 0A000, unless some condition above the join may rule out the missing rows. PostgreSQL takes those too, if the condition does.

## Tests

`the_nullable_side_of_a_join_is_locked_only_if_a_condition_may_rule_out_its_absence` in `crates/sql/session/tests/lock_holders.rs`, and its reproduction in `tests/bugs/locks`.

## Attempts to break it

A second review compared 28 queries with PostgreSQL. Four that it refuses were run, with the right rows, since a condition such as `coalesce(n, 0) = 0` counted as ruling out the missing ones.
One that it runs was refused: a locking subquery whose outer join is made an inner one by the query around it.
[Fixed since](doubtful-names-and-locks-were-misjudged.md).

## Cost

A query that relied on it has to say `FOR UPDATE OF`.
