# A swap of unique values was sent with a false NULL

A review of 0.5.0, by a model, counted this documented behaviour as a wrong answer.

## How it showed

`UPDATE t SET n = 3 - n` on a unique column sent an update of one row to NULL, and then the two real ones (S2). A consumer of single events saw a value that was never committed.

## Cause

A subscriber checks its unique indexes after each row. Whichever of the two updates comes first collides with the other row. So a stream that can be applied must have some event that did not happen, or the statement must fail.

## Fix

| option | verdict |
|---|---|
| Send the two updates as they are | True, and it stops a PostgreSQL subscriber for good. Built for tables that nobody has published, and undone: two tests require that a `test_decoding` stream can be applied too |
| Send a delete and an insert | No false value, but it wipes a subscriber's own columns, and a publication may leave one of the two out |
| **Refuse the statement on a published table, as PostgreSQL does** | Chosen. Primary keys and exclusion constraints had that rule already, so the code for the NULL is gone |

On other tables `test_decoding` gets a delete and an insert, in the same transaction, as it did for a primary key.

## Cost

An application that swaps values in a published table now gets 23505, and the changelog says what to do.

## Test

The last lines of the test in `session/tests/replication.rs` that orders a statement's changes. They used to expect the NULL.
