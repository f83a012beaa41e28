# A child missed a parent that was newer than its statement

Found by the tester of the core, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, a long `COPY`, `INSERT` or `UPDATE` got 23503 for a parent that had been committed before the child's row was made. A `COPY` got 23505 for a key that had been freed.

## Cause

Keys were judged at the statement's snapshot, unless the statement had routines. PostgreSQL judges them at a snapshot of their own.

## Fix

`verify_with`, which every check of a child goes through, looks again at a fresh snapshot if a parent is missing. A `COPY` writes each batch at a fresh snapshot. That costs it one round trip for each 8,192 rows, at this level only.

## Test

`constraints/a_child_finds_a_parent_that_was_committed_while_its_statement_ran.py`, and `a_child_finds_a_parent_that_is_newer_than_its_statement` in the session's tests.
