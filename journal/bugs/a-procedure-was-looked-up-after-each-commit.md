# A procedure was looked up again after each commit

## Who found it

The tester of public reports and that of constraints, a model.

## How it showed

A procedure that set the search path or the role, and then committed, stopped half done.

## Cause

The CALL was bound again for each transaction.

## Fix

Its later parts keep the plan with which it was called.

## Test

`tests/stories/routines/loops_and_handlers.story::a_procedure_goes_on_after_a_commit_whatever_it_has_set`.
