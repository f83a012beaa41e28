# SET CONSTRAINTS forgot pending checks

## How it showed

Found by the tester of constraints, a model. After any `SET CONSTRAINTS`, duplicates and overlaps committed under a constraint that was still deferred.

## Cause

What had been put off was kept twice: as a list of obligations, and as a set of the constraints that had some. Three kinds of constraint each edited the set. The check of foreign keys ended by keeping only deferred foreign keys in it.

## Fix

There is only the list. An obligation is pending until its own constraint is discharged, and the commit asserts that none is. A rollback takes discharges back too.
Mending the one `retain` would have left two records that must agree. The commit of a transaction that has put something off reads its list twice more. A foreign key that `SET CONSTRAINTS` has checked is no longer checked again.

## Tests

- [`a_deferred_unique_constraint_holds_after_set_constraints`](../../tests/stories/constraints/deferred_constraints.story)
- [`a_routine_that_defers_constraints_twice_leaves_no_duplicate`](../../tests/stories/constraints/deferred_constraints.story)
- The session's script `tests/stories/constraints/pending_checks.story`
