# A failed COPY undid the statement before it

## Who found it

The tester of clients, a model.

## How it showed

COPY FROM failed with 40001 inside a savepoint. COMMIT then succeeded without the last write before the savepoint. The tester of open leads also saw a COPY that had lost a lock report 23503, where INSERT reports 40001.

## Cause

COPY ended a statement that it had never begun, so an undo went back to the previous statement's marks. Nor did it ask whether its locks had lasted.

## Fix

`Session::within_statement` begins and ends queries, COPY, FETCH, SET CONSTRAINTS and spills, and confirms the locks before an error is reported. An undo between statements, or a rollback to a savepoint whose earlier writes are gone, now dooms the transaction.

## Test

`tests/stories/writes/copy.story::a_copy_that_fails_in_a_savepoint_undoes_no_earlier_statement`, `tests/bugs/transactions/a_copy_that_has_lost_its_lock_does_not_blame_a_new_child.py`.
