# A load's rows are sent out of order

**This bug is open.**

## How it showed

One transaction truncated a table and inserted 30,000 rows of 100 bytes. A consumer of logical replication got them all, but not in the order in which the statement had made them.
The same goes for any load that [replaces its table](../../docs/sql.md#bulk-loads). The statements of a transaction keep their order.

## Cause

Such a load is committed in pieces that leave no trail, and the row log has each piece by key.

## Fix

None has been tried. It would have to store each row's place in its load, and sort the whole load before sending any of it.

## Tests

`tests/bugs/feed/a_huge_loads_rows_are_sent_in_their_order.py`, which is expected to fail.
