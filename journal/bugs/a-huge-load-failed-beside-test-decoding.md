# A huge load failed beside `test_decoding`

## How it showed

While a database had a slot of `test_decoding`, a load of over 255 MiB failed with 54000 in any table that had rows.

## Cause

Such a load stages its rows in new storage, and copies the old ones there. A stream could not tell the two apart, so [an earlier fix](a-large-write-came-as-its-net-effect.md) kept the load an ordinary write.

## Fix

The load waits until all its new rows are staged, notes the epoch in its trail, and only then copies the old rows. A stream reads that storage's log up to this epoch.
A batch that is repeated afterwards changes nothing, so no new row is first seen later. A published table is still never copied.

Other writes of that size took [a fix of their own](a-huge-transaction-failed-beside-test-decoding.md).

## Tests

In tests/bugs/feed: `a_load_of_any_size_commits_beside_a_slot_of_test_decoding` and `a_huge_load_is_sent_to_test_decoding_through_kills`.
In the session's `replication`: `a_load_that_copies_old_rows_is_sent_to_test_decoding_as_an_ordinary_one_is`.

## Attempts to break it

A second review compared random transactions with PostgreSQL: several loads among updates, deletes, truncations, savepoints and changes of schema, also while processes were killed,
with a slot of `pgoutput` beside them, and with a publication that was made later. It also tried slots that were made before, during and after a load, a consumer that confirmed during it,
a rival writer, a duplicate of an old row, moved ranges, a killed loader, and a restore. No row was missing or extra. The rows of one statement came in no particular order, which [has since been fixed](a-loads-rows-are-sent-out-of-order.md).

## Cost

Beside such a slot, a load of 200 to 255 MiB now replaces its table as it does without one, so it fails with 40001 if another transaction writes that table first.
The copies take room in the slot's log, as they do beside any other slot. A trail has a new kind of remark.
