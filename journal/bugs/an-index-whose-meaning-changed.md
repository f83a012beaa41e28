# An index kept its old entries when its meaning changed

## How it showed

After a function was replaced, queries missed rows and a unique index admitted duplicates, and `REINDEX` did nothing. With a function that only claims to be immutable, a delete in another time zone removed another row's entry.

## Cause

Nothing compared an index before and after a change, and an entry was computed under the writer's settings.

## Fix

Every change of schema binds again the indexes that it could affect, and refills those that differ. Entries are computed under the settings of the index's author. `REINDEX` rebuilds every index that has an expression or a predicate.

## Tests

`tests/stories/stored_sql/own_stored_sql.story`, and in `tests/bugs/stored`:

- `indexes/expressions_and_rebuilds::reindex_rebuilds_an_index`
- `indexes/expressions_and_rebuilds::reindex_rebuilds_an_index_whose_function_was_replaced`
- `indexes/expressions_and_rebuilds::a_delete_in_another_time_zone_removes_its_own_index_entry`

## Attempts to break it

A second engineer, who did not write the fix, wrote and read such indexes from other time zones, also after a restore. That found [two wrong answers](an-index-was-read-in-the-wrong-time-zone.md).

## Cost

Such a replacement, or a `REINDEX` within a transaction, reads the table, and fails with 40001 if the table is written meanwhile. A function in an index cannot ask about the session, as `current_setting` does.
