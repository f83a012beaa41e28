# A grant on a sequence opened a table

Found by the tester of open leads, a model.

## How it showed

`GRANT ALL ON SEQUENCE` with a table's name gave every right on that table.

## Cause

The kind of the relation was not looked at.

## Fix

Another kind fails with 42809. `ON TABLE` still takes a sequence, as in PostgreSQL.

## Tests

`tests/stories/privileges/owners_and_grants.story::a_grant_on_a_sequence_opens_no_table`.
