# A new materialized view was not audited

## How it showed

The audit log had no line for `CREATE MATERIALIZED VIEW`.

## Cause

It has an entry point of its own, like `CREATE TABLE AS`, which did not tell the log.

## Fix

It does now.

## Tests

`tests/bugs/access/a_new_materialized_view_is_audited.py`.
