# A lost lock looked like a broken rule

## How it showed

The recorder's default course, seed 313812485, on b5ae17f0. At PostgreSQL's READ COMMITTED, a cascading `DELETE` at a gateway that kept pausing failed with 23503, "still referenced".

## Cause

The statement locks its parent against new children, and deletes those that it finds. It takes a newer snapshot to find their children in turn, and at its end checks that no child is left.
A pause took the lock away, another gateway added a child, and the check saw it. The commit would have failed with 40001, but the statement never came that far.

The same held for any error at that level which a lock should have made impossible: a missing parent, a division by zero or a routine's `RAISE`. Each new snapshot checks only that the locked rows themselves are unchanged.
The other levels keep one snapshot, and never see the rival's rows.

## Fix

At that level, a statement or a deferred check that fails while its transaction has locks first asks whether they have lasted. If not, the client gets 40001. Only failing statements pay, with two round trips.

## Test

`tests/bugs/locks/a_cascade_that_has_lost_its_lock_does_not_blame_a_new_child.py`, and `a_lost_lock_is_not_reported_as_a_broken_rule` in `lock_holders.rs`. Both fail without the fix.

Three tries to tell the cascade's story on the simulated cluster failed, two with 40P01 and one by hanging. They only cut the gateway from the checkers, and one that is waiting for a lock seems to get around such a cut.
