# A truncation lost its options

## How it showed

After `TRUNCATE seats RESTART IDENTITY`, a PostgreSQL subscriber kept its sequence where it was. Following PostgreSQL, it restarts it. `test_decoding` showed `(no-flags)`
for every truncation, also for one with `CASCADE`. The rows ended equal. It was found by comparing the streams of random transactions with PostgreSQL's.

## Cause

The trail said only that a table had been truncated.

## Fix

A truncation that has either option leaves a new kind of remark, and both plugins send what it says. The kind is added at the end, so logs that were written before are read as they were.
A truncation that is known only from the catalog, because its table has no trail, still comes without options.

## Tests

`a_truncate_is_sent_with_its_options`, in tests/bugs/feed.

## Attempts to break it

A second review compared both plugins with PostgreSQL 15, for truncations with different options in one transaction, in a routine and after a savepoint. The options were the same.

We compared the streams of random transactions again, with savepoints, handlers and changes of schema, and ran the other reproductions of the folder.

## Cost

Earlier builds cannot decode a trail that has the new remark.
