# An import's publication broke the source's updates

## How it showed

On PostgreSQL 18, every `UPDATE` and `DELETE` of a table with a generated column and `REPLICA IDENTITY FULL` failed with 42P10 once the import followed. The check had advised that identity.
On any version they failed with 55000 once a table lost its identity during the import. A new partition was enough, since it does not inherit `FULL`.

## Cause

PostgreSQL judges a published table's identity at each statement. The importer judged it once, before it began, and by the rules of version 17.

## Fix

`publication.rs` has one query for the tables whose updates the publication breaks. They are released from it, and copied again at the cut-over.
An event trigger does that within the change of schema. It first gives a new partition its table's `FULL`, so that daily partitions are still followed.
From version 18 on, stored generated columns are published, and taken out of the stream on arrival. A virtual one cannot be published, so the check asks for a key.

| option | verdict |
|---|---|
| List a table with a stored generated column as an obstacle | A table without a key could not be followed at all |
| Set `FULL` on every table that loses its key | It changes how much the source logs, against its owner's choice, and does not help with a virtual column |
| Only poll | The application fails until the next poll, and for as long as no importer runs. It is kept for users who may not create an event trigger |
| Publish only present partitions | Every new partition would cost a copy of its table. It is kept for tables without a primary key where there is no event trigger |
| Decode with `test_decoding`, which needs no publication | Not tried. It would close the gap for ordinary users, but needs another parser, and has no messages that describe a table |

## What is left

Without a superuser, a table that loses its identity fails for up to 0.2 s, or until an importer runs. The check says so, and `an_owners_source_stays_updatable_while_no_importer_runs.py` is expected to fail.
To replace a primary key in two statements now costs a copy of the table. In one statement it does not.

## Tests

In `tests/bugs/import`: `an_import_leaves_postgresql_18_able_to_update_its_tables.py`, `generated_columns_of_postgresql_18_are_followed.py` and `a_source_stays_updatable_when_a_table_loses_its_identity.py`.

The second failed on its first run (`tests/bugs/run`, no seed): `pg_dump` writes `ALTER EVENT TRIGGER … ENABLE ALWAYS` as a statement of its own, which the cut-over took for a change of schema. It is now left out with the trigger.

## Cost

A query of the catalog for each `ALTER`, `DROP` or `CREATE TABLE` in the source, and for each of the importer's commits.
