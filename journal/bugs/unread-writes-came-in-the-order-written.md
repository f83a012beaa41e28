# Unread writes came in the order written

## How it showed

The writes of a `WITH` that nobody reads drew other numbers than in PostgreSQL. If two updated one row, the other one won.

## Cause

We ran them first to last. PostgreSQL promises no order, but runs them last to first.

## Fix

So do we.

## Tests

`tests/bugs/queries/the_unread_writes_of_a_with_come_last_first.py`. Its case came unchanged from `the_writes_of_a_with_come_in_postgresqls_order.py`, where two are still open.

## Attempts to break it

None yet.

## Cost

None.
