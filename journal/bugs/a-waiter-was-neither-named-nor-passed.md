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
- A session that has an advisory lock's row puts its transaction's shared claim at the head of the queue. Whoever had the turn there was only waiting for the row to go.
  That one then finds that the row has changed since its snapshot, and runs its statement again. Each run asks for its exclusive turn anew, after taking its snapshot.

**Still open:** a cycle through a waiting `LOCK TABLE … IN ACCESS EXCLUSIVE MODE` gives 40P01 (`a_cycle_through_a_waiting_lock_table_is_reordered.py`). The first fix had it ask for the keys and the name at once, and
give them all back in a cycle. That starved it, and was undone. To take the name first would only move the cycle to writers that go on to lock the table. A real fix needs one queue for all of a table's modes.

## Tests

In `tests/bugs/locks` and `tests/stories`: `waits/rechecked_rows::a_wait_behind_another_waiter_is_shown`, `lock_table_is_not_starved_by_other_lockers.py`, `locks/advisory_locks::a_shared_advisory_lock_admits_sharers_once_an_exclusive_waiter_has_left`
and `waits/rechecked_rows::a_sharer_that_passes_a_waiter_still_keeps_it_out`. The checker's part has three stories in `crates/commit/checker/tests/stories.rs`.

The test of the open cycle held on a busy machine, with 0.4.0 too. Two of its clients sent whole transactions, and the gateway retries such victims. They now send `BEGIN` first.

## Attempts to break it

The author had eight clients take one advisory lock in all its forms, 400 times, and saw no two holders that conflict.

A second review timed each kind of client by itself, and found that `LOCK TABLE` starved once it could give way. Beside `ALTER TABLE`, writers and `ACCESS SHARE` it had 3 to 6 turns in 8 s, where it had had 85.
Beside clients that took `ACCESS SHARE` and then wrote, it waited for all 35 s of the run. Two that had given way also changed places, which stalled the tester of `deadlock-soft-2`: one had the table, and the tester was waiting for the other.

The rest held. Forty exclusive waiters were passed under a session's lock, at every level, in routines, after savepoints and with other locks in the statement, and none went on early.
Crowds on one advisory lock, and in cycles through `FOR SHARE`, had no two holders and no error. The exclusive waiter in those cycles waited for seconds, as it does in PostgreSQL.
Real deadlocks were still broken, and no isolation spec got worse. The simulator catches a sharer that passes a holder, at seed 119.

The tests of the named waiter and of the cycle were once one file. Another review checked the split, and gave both halves that file's way of waiting, with a single look at `pg_blocking_pids`.
Each had the same verdict in 15 runs, and that look named the waiter in 1,008 rounds of 1,008 on a busy machine.

## Cost

A claim has a new field, and there is a new question to checkers. An exclusive advisory lock waits for its snapshot before it queues, and takes one more round trip if its statement is run again.
A shared one under its session's own takes one or two more. A chain of waits that is out of date may let a sharer pass without need.
