# The catalogs misdescribed sequences and indexes

## How it showed

`information_schema` gave no limits for an identity column, and listed its sequence, which `OWNED BY` could take from it. `pg_sequences` had no `last_value`.
An index that repeats a label, as one on `lower(a), lower(b)` does, had another name than in PostgreSQL. Temporary tables were still listed after `DISCARD`.

## Cause

Nothing told the sequence of an identity from any other that a column owns. Labels were not numbered. A discarded schema is removed in the background.

## Fix

`Catalog::identity_column` tells them apart. Labels that come again are numbered. A session leaves the schemas that it has discarded out of the system tables.

## Tests

`tests/stories/sequences/sequences.story::the_catalogs_describe_sequences_and_indexes_as_postgresqls_do`.

## Attempts to break it

A second review read `pg_sequences` in and beside transactions that create, restart, set and drop sequences, and as a role with no grant. It also tried a second sequence of an identity column, repeated labels, and a `DISCARD` that is rolled back.
The values were PostgreSQL's, but we wait for no open transaction, [as is promised](pg-sequences-waited-for-a-change.md). We also listed other sessions' temporary sequences, which is [fixed since](returning-drew-a-number-and-others-sequences-were-listed.md).

## Cost

A query of `pg_sequences` reads the position of each sequence, 256 at a time. Indexes that exist keep their names.
