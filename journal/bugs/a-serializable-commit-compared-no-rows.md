# A serializable commit compared no rows

## Who found it

The tester of the commit path, a model.

## How it showed

It got 40001 for a row that its scan had rejected, if a rival had only locked the row, or if a megabyte of other commits had followed.

## Cause

A checker takes a row to match unless it still has it. A refresh then compares the row in storage, and a commit did not.

## Fix

Such a refusal now leads to a refresh, and to another attempt, up to four times.

## Tries and cost

A real conflict may take three more round trips to be reported.

## Test

`tests/bugs/isolation/serializable_ignores_a_row_that_never_matched.py`, and `crates/sql/session/tests/snapshot_moves.rs`.
