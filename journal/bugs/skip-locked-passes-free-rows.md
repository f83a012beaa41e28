# SKIP LOCKED passed over free rows, and locked too little

## How it showed

It missed a row whose commit or rollback had just been acknowledged, and any row that had changed since the transaction's snapshot. Under PostgreSQL's READ COMMITTED it left out the lock on the row's key.

## Cause

A commit is acknowledged before its checker sees it, and a rollback before its release arrives. The checker said "busy" for those, and for a changed row too. The executor had a second path for skipping, which did not know of keys.

## Fix

A checker calls no key busy until its stream has reached the statement's snapshot. A session answers a rollback, an error or a commit without writes only once its checkers have read the release.
A changed row has an answer of its own, on which a statement with an old snapshot moves on and runs again. All keys of a row are picked together, or given back.

## Tests

`a_row_is_not_skipped_for_a_lock_that_has_ended` and the two after it in `crates/sql/session/tests/lock_holders.rs`, a story of the checker, and five reproductions in `tests/bugs/locks`.

## Attempts to break it

A second engineer, who did not write the fix, ran about 500 random transactions of locking statements, savepoints and exception blocks beside PostgreSQL 15, and compared after each statement what a rival could lock.
No free row was passed over there. One was [after a write that the gateway had foreseen wrongly](a-foreseen-write-counts-as-a-lock.md).

## Cost

One round trip more to end a transaction that holds locks and does not write, and for `SKIP LOCKED` of rows with two keys. A statement that cannot move its snapshot and finds too few rows gets 40001.
