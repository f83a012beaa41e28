# An upsert skipped the triggers of generated columns

Found by the tester of clients and SQL, a model, from an earlier tester's lead.

## How it showed

An upsert fired no `UPDATE OF` trigger of a generated column whose inputs it left alone.

## Cause

PostgreSQL 15, whose version Ledgerline reports, counts every generated column as set by an upsert.

## Fix

`Write::assigned` does so too.

## Test

`writes/upserts::an_upsert_fires_the_triggers_of_generated_columns_as_in_postgresql`.
