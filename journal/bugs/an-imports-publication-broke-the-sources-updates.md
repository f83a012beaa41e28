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
Giving every table `FULL` for the length of the import would close that gap. It was tried by hand on PostgreSQL 18, and not built. An update of one number beside 9.6 KB of text then logged 9,876 bytes in place of 235.
And it only moves the fault: a new virtual column, or a publication with a column list, then fails every update with 42P10, which neither does under the default identity.
To replace a primary key in two statements now costs a copy of the table. In one statement it does not.

## Tests

In `tests/bugs/import`: `an_import_leaves_postgresql_18_able_to_update_its_tables.py`, `generated_columns_of_postgresql_18_are_followed.py` and `a_source_stays_updatable_when_a_table_loses_its_identity.py`.

The second failed on its first run (`tests/bugs/run`, no seed): `pg_dump` writes `ALTER EVENT TRIGGER … ENABLE ALWAYS` as a statement of its own, which the cut-over took for a change of schema. It is now left out with the trigger.

## A second reading

An ordinary role ran about 30 kinds of migration on PostgreSQL 15 and 18 while a superuser's import followed: concurrent builds and detaches, odd names, extensions, nested and unlogged partitions, and odd settings.
Four sessions then created and dropped tables side by side, over 2,600 statements on each version. The event trigger failed none, and `--abandon` after a kill left nothing behind. Three faults showed in a87005ed.

| fault | fix |
|---|---|
| `ALTER PUBLICATION` locks the publication until the commit. So a second migration that dropped a key waited for the first, and failed by its `statement_timeout` | The trigger waits 100 ms, and then gives the table `REPLICA IDENTITY FULL`. Merely to give up would have broken the table's updates |
| The trigger reads the catalog at its transaction's snapshot. It missed the drop of a key that was newer than that, and the importer did not poll beside a trigger | It polls every 2 s |
| The importer alters each partition at the start and at the cut-over, and the trigger then looked at all of them | A command that names its tables is judged by those alone |

| single runs on a busy machine | e0bd83f0 | before | after |
|---|---|---|---|
| 500 partitions, until it follows | 1.2 s | 6.3 s | 1.0 s |
| 500 partitions, writes stopped | 0.8 s | 4.2 s | 1.0 s |
| 2,000 partitions, until it follows | 2.2 s | over 60 s | 2.4 s |
| 2,000 partitions, writes stopped | 1.8 s | not reached | 3.4 s |

The last two columns are of less optimized builds. The tests are `an_import_holds_up_no_migration_of_its_source.py` and `an_imports_event_trigger_looks_only_at_the_altered_table.py`.
The trigger reads the catalog at its transaction's snapshot, which may show a key that has since been replaced. So for the tables that its transaction has locked, it asks `pg_get_replica_identity_index`, which goes by the present.
The test is `a_migration_with_an_old_snapshot_leaves_its_table_updatable.py`. A user who is no superuser can have no trigger, and that window stays open.

## Cost

A query of the catalog for each `ALTER`, `DROP` or `CREATE TABLE` in the source, for each of the importer's commits, and for each poll.
