# A waiter was neither named nor passed

## How it showed

- `pg_blocking_pids` did not name a session that waited ahead in the same queue.
- A cycle that ran through such a waiter ended with 40P01. PostgreSQL lets the later request go first.
- A transaction took a shared advisory lock under its session's exclusive one, while somebody waited for that. Other sharers were then [kept out](a-borrowed-shared-lock-was-exclusive.md) until it ended, even if the waiter had left.

## Cause

Only checkers know the order of a queue, and nobody asked them. A shared claim never passed an exclusive one. And `LOCK TABLE` had locked all of a table's keys for good before it waited for its name.

## Fix

- `pg_blocking_pids` asks the checkers for each queue that has several waiters. It leaves out a waiter that is itself waiting for the asker.
- A sharer that finds itself in its own chain of waits joins those who share the key, ahead of the waiters. Nobody who waits behind a sharer has been told that its turn has come. A preview no longer promises that turn either.
- `LOCK TABLE … IN ACCESS EXCLUSIVE MODE` asks for the keys and the name at once, and so gives way in a cycle as any statement of several rows does.
- A session that has an advisory lock's row puts its transaction's shared claim at the head of the queue. Whoever had the turn there was only waiting for the row to go.
  That one then finds that the row has changed since its snapshot, and runs its statement again. Each run asks for its exclusive turn anew, after taking its snapshot.

## Tests

In `tests/bugs/locks`: `a_wait_behind_another_waiter_is_shown_and_reordered.py`, `a_shared_advisory_lock_admits_sharers_once_an_exclusive_waiter_has_left.py`
and `a_sharer_that_passes_a_waiter_still_keeps_it_out.py`. The checker's part has three stories in `crates/commit/checker/tests/stories.rs`.

## Attempts to break it

None by a second reader yet. The author had eight clients take one advisory lock in all its forms, 400 times, and saw no two holders that conflict.
Eight that locked and wrote one table in six ways finished 841 transactions with no 40P01, where the old code finished 323 with 14.

## Cost

A claim has a new field, and there is a new question to checkers. An exclusive advisory lock waits for its snapshot before it queues, and takes one more round trip if its statement is run again.
A shared one under its session's own takes one or two more. A chain of waits that is out of date may let a sharer pass without need. Two `LOCK TABLE`s that have both given way may change places.
