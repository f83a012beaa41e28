# A load's rows were sent out of order

## How it showed

One transaction truncated a table and inserted 30,000 rows of 100 bytes. A consumer of logical replication got them all, but not in the order in which the statement had made them.
The same went for any `COPY` or `INSERT … SELECT` of over 8,192 rows, and for any `CREATE TABLE AS`.

## Cause

A load gathers its rows by bucket. If it is [huge](../../docs/sql/bulk-loads.md), it commits them in batches that leave no trail, and the row log has each batch by key.
Otherwise it made ordinary writes of them, bucket by bucket.

## Fix

Each new row keeps its *place* in the load. A batch carries a note of its rows' places, which only the row log keeps, and a stream sorts the load by them before it sends any row.
A load that becomes an ordinary write merges its buckets by place, and so leaves its steps in order. A load in an older log has no notes, and comes as before.

## Tests

In tests/bugs/feed: `a_huge_loads_rows_are_sent_in_their_order` and `an_ordinary_loads_rows_are_sent_in_their_order`, and `a_huge_load_is_sent_by_a_gateway_without_room_on_disk`.
In the session's `replication`: `the_rows_of_a_load_are_sent_in_their_order_whatever_its_size` and `…_whenever_the_disk_is_full`.

## Attempts to break it

A second review streamed three million narrow rows, which came in order and took the gateway to 88 MB, and loads that eaac8eb4 had logged.
With no place for temporary files, a load waited in memory, and ended the stream if it did not fit. A third review made the stream read the log again for each part that fits.
The stored order would not do there: a consumer that resumes by the LSNs of changes would miss rows if two streams gave them different ones.
A fourth checked that each reading ranks the rows alike, and ended such a stream halfway. The next sent every row once, in order, with the same LSNs.

## Cost

A batch grows by two to five bytes a row, with or without a slot. A stream reads all of a load before it sends the first row. Beyond 32 MB the rows wait where the gateway's statements spill,
[like those of a large epoch](many-keys-stopped-a-stream.md), so that disk needs room for the load. Without it, the load is read once for each 48 MB. The row log has a new kind of note.
