# A nested or replayed procedure was looked up again

## Who found it

The tester of the fixes of transactions, a model.

## How it showed

A procedure set the search path or the role, committed, and stopped half done with 42883 or 42501.

## Cause

[The first fix](a-procedure-was-looked-up-after-each-commit.md) kept only the plan of the client's own `CALL`, and a replay planned even that again.

## Fix

A routine's `CALL` leaves a frame with its plan and parameters. A replay takes the kept plan.

## Test

`tests/bugs/transactions/a_nested_or_replayed_procedure_goes_on_after_its_commit.py`.
