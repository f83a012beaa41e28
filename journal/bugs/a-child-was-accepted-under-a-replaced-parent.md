# A child was accepted under a parent that was replaced

## How it showed

Under PostgreSQL's READ COMMITTED, a child that had waited for its parent was accepted if that was deleted and inserted again. PostgreSQL fails it with 23503. It was no orphan.

## Cause

A statement asked for all of its parents at once, and looked for them after the wait. PostgreSQL keeps to the one row that it is waiting for, and looks afresh for the others.

## Fix

The parents are first asked for without waiting. If one is held, the statement finds the first such in the order of its rows, gives back its turns at the others, and waits for that alone. It fails if that row loses its key meanwhile (`execute/foreign/replaced.rs`).
Then it goes on to the next that is held. At last it locks them all at once, as before.
A claim that will not wait is no longer shown as a wait in `pg_locks`.

## Tests

In `tests/stories`: `foreign_keys/beside_other_transactions::a_waiting_child_is_rejected_if_its_parent_was_inserted_again`, `locks/row_locks::a_second_test_of_any_shape_goes_as_in_postgresql`,
`a_child_is_rejected_only_for_the_parent_that_it_waited_for.py` and `locks/deadlocks::a_waiting_child_is_in_no_deadlock_of_our_making`.

## Attempts to break it

A second review tried parents that were locked, updated, moved, upserted and replaced, with deferred keys and unique columns, beside PostgreSQL and under load. The first version had these faults, which are mended:

- It kept what other checkers had granted of a refused request, and so got into deadlocks that neither PostgreSQL nor earlier versions had.
- It waited for the wrong parent first if the key was deferred or named a unique column, and so rejected a child that PostgreSQL accepts.
- It accepted a replaced parent beyond the first 1,024, after an earlier wait, and beside a changed primary key.

The test that first showed the bug now waits until `pg_blocking_pids` names a holder. `pg_locks` also shows a request that is on its way, so the rival could commit too soon.

Another review tried the mended version with parents that the transaction had locked before: in earlier statements, in the same routine or `WITH`, and around savepoints. None of those locks was given back.
The answers were PostgreSQL's, and six clients that added children and locked or deleted parents met no deadlock and left no orphan. Both tests whose polling changed still fail without the fix.
While a child waited, a rival could still take the parents of its earlier rows. That was [mended later](a-waiting-insert-held-no-earlier-parents.md).

## Cost

None if the parents are free. A child that has to wait takes about four more round trips before it queues, and more to find the held parent among many. With three clients locking the parents of three others, on a busy machine, a third fewer children were added in one run.
That is the time before it queues, in which others pass it. A key that names a unique column reads its entries before it asks for them.
A statement that has had to start again 32 times asks for all of its parents at once, and takes them as they are after the wait.
