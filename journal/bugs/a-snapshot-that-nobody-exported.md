# Any recent moment could be imported as a snapshot

## How it showed

`SET TRANSACTION SNAPSHOT` took any past epoch. There a role read deleted rows, used views that had been narrowed, and called functions that
had been dropped.

## Cause

A snapshot's name was its epoch, and nothing recorded that it had been exported.

## Fix

The name is the exporter's process id and 128 random bits. The importer asks that session, at whichever gateway it is, and the session
answers only while its transaction or its new slot keeps the snapshot. As in PostgreSQL, both must be in one database.

A transaction's own old snapshot no longer serves to write through a `SECURITY DEFINER` routine that has since been dropped, changed or
given away: it fails with 40001.

## Tests

`a_snapshot_is_imported_by_its_secret_name_and_while_its_exporter_is_open` and
`an_open_transaction_gets_nothing_done_by_a_routine_that_has_lost_its_rights` in `crates/sql/session/tests/roles.rs`.
`tests/bugs/access/only_an_exported_snapshot_can_be_imported.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried names that were cut short, lengthened or zeroed, names whose transaction had ended,
failed or been chained, and finding a name in `pg_stat_activity` and `pg_stat_statements`. None worked.

## Cost

An import takes a round trip to the exporter's gateway, and fails while that is silent. Gateways have one more question for each other. A
commit that has called a `SECURITY DEFINER` routine requires that routine's guard, as it does a trigger's.
