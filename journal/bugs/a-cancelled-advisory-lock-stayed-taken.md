# A cancelled advisory lock stayed taken

## Who found it

The tester of clients, a model.

## How it showed

A lock that nobody held was refused for 15 s.

## Cause

The session looked for its row while the commit that wrote it was still under way.

## Fix

It deletes the row even if it sees none, so the two commits conflict.

## Test

`tests/bugs/transactions/an_advisory_lock_whose_statement_was_cancelled_is_free.py`.
