# A procedure's last part committed without its pipeline

## Who found it

The tester of clients and that of constraints, a model.

## How it showed

A debit after a procedure's last COMMIT stayed, although the credit in the same pipeline failed.

## Cause

`resume_procedure` committed whenever the procedure ended.

## Fix

It leaves the transaction open unless the statement is the last. The pipeline's history then starts at that part, so a conflict still runs only what has not been committed. A procedure that would end its transaction during such a second run fails instead.

## Test

`tests/bugs/transactions/a_procedures_last_part_fails_with_its_pipeline.py`.
