# A load of narrow rows lost to a writer

## How it showed

A `COPY` of millions of narrow rows, far below 200 MiB, replaced its table. So it got 40001 if anybody else wrote there.

## Cause

An ordinary write took up to 384 bytes of memory for each key, so [such a load was staged](narrow-rows-were-too-many-for-a-load.md) to stay within the statement's limit.
More than half of that was the read that found the key free, and the record by which a savepoint undoes the write.

## Fix

A key now takes under 192 bytes. A load's writes stand for its reads of the same keys, which become reads again if it is rolled back to a savepoint.
The record for a new key is half as large, and the list of them grows in small steps. `INSERT … SELECT` makes its writes in batches, once its query has ended.

So 200 MiB of the narrowest rows fit in the default limit. The old bound stayed where each row leaves more behind: for a table with a foreign key or one that is being rewritten,
for a published table or beside a logical slot, and for `INSERT … SELECT` under PostgreSQL's READ COMMITTED.
[A later fix](some-loads-of-narrow-rows-replaced-their-table.md) mended those.

## Tests

- `tests/bugs/schema/a_load_of_narrow_rows_commits_beside_a_writer.py`
- `a_load_that_is_rolled_back_to_a_savepoint_has_still_seen_that_its_keys_were_free`, in `crates/sql/session/tests/loads.rs`

## Attempts to break it

A second review had a rival take a load's primary or unique key, and then made the load move its snapshot, delete a row or roll a second load back.
In 48 such cases, at all three levels, the two never both committed.

## Cost

A second write of a key, or a shared lock, takes one more allocation. A load of between 2.7 and 4.5 million narrow rows is one large commit again.
