# An index was read in the wrong time zone

## How it showed

An index has a function that only claims to be immutable, such as one that casts a `timestamptz` to a date. A query from another time zone than its author's missed rows.
After a backup of 0.3 was restored, such an index, or one with a range of times, admitted duplicates and found deleted rows unless its writers had been in UTC. A default of `'[now,)'` began in 1970.

## Cause

Entries were computed in the author's zone, and a query's side of the comparison in its own. The conversion of 0.3 guessed the author's settings, although the entries in the backup had been computed under their writers'.

## Fix

A session uses no index whose entries it would compute differently. An index is refilled if a change of a column's type gives it another zone.
Converted SQL has no author's settings, and its ranges of times stay text, so it means what it did.

## Tests

`tests/stories/stored_sql/own_stored_sql.story`, and `a_restored_schema_means_what_it_did_to_its_writers` in tests/bugs/stored.

## Attempts to break it

A second engineer, who did not write the fix, tried queries, a `DELETE` and a function with its own zone, which held, as did 50 rounds of `scripts/fuzz-stored-sql`.
A statement that was prepared before `SET timezone` [still used the index](a-prepared-query-read-an-index-of-another-zone.md). Backups of 0.3 were not tried.

## Cost

Queries from other zones do without such an index. The stored form of an author's settings has changed.
