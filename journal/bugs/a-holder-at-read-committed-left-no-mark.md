# A lock's holder left no mark in a database with PostgreSQL's READ COMMITTED

Found by a tester of 0.5.0, a model. 0.4.1 has it too, in all databases.

## How it showed

A `REPEATABLE READ` transaction waited for `FOR UPDATE` behind `FOR SHARE`, a new child, or an upsert that passed over its row. It then missed what the holder had committed, and a quota of one was sold twice (S2).

## Cause

[Marks](../marks-under-locks.md) were left or not by the holder's database and level. But it is the next holder that needs them, and that one's level may be another.

## Fix

The transaction itself now marks every shared lock on a user's row or on its existence, whatever its caller has asked for. It marks unwritten rows at every level, and the parents of a `COPY` too.
`FOR KEY SHARE` had taken any change at a row's existence for an exclusive lock, and now passes sharers' marks.

We did not build the alternative, to move a lasting snapshot to the present at each lock. Where it cannot move, nothing tells whether that matters, so the transaction would fail needlessly or go on wrongly.

## Cost and what is left

In such a database each child adds one change to its entry for each parent, as in any other. A `FOR UPDATE` or a `DELETE` of a parent that has had a child since the statement began takes a round trip more. Neither was measured.
A staged load leaves no marks, so by reading the code, a `REPEATABLE READ` transaction that locks a parent after its commit still misses its children. We first marked all of a load's parents, and the simulator refused that: no checker had granted those keys.

## Test

`a_lock_holder_at_repeatable_read_sees_all_that_was_committed_under_the_lock` in `tests/stories/locks/row_locks.story`, and a mutant.
