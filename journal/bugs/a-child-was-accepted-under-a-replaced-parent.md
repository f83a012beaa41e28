# A child was accepted under a parent that was replaced

## How it showed

Under PostgreSQL's READ COMMITTED, a child that had waited for its parent was accepted if that was deleted and inserted again. PostgreSQL fails it with 23503. It was no orphan.

## Cause

A statement asked for all of its parents at once, and looked for them after the wait. PostgreSQL keeps to the one row that it is waiting for, and looks afresh for the others.

## Fix

The parents are first asked for without waiting. If one is held, the statement finds the first such in the order of its rows, and waits for that alone. It fails if that row is deleted meanwhile (`execute/foreign/replaced.rs`).
A claim that will not wait is no longer shown as a wait in `pg_locks`.

## Tests

In `tests/bugs/locks`: `a_waiting_child_is_rejected_if_its_parent_was_inserted_again.py` and `a_second_test_of_any_shape_goes_as_in_postgresql.py`.

## Attempts to break it

None yet.

## Cost

None if the parents are free. A child that has to wait takes about four more round trips before it queues, and more to find the held parent among many. With three clients locking the parents of three others, on a busy machine, a third fewer children were added in one run.
A replaced parent is still accepted beyond a statement's first 1,024, in a statement that has already had to look again, or if a primary key of its table was changed during the wait.
