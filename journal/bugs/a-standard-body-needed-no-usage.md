# A standard body needed no `USAGE` on its tables' schema

Found by `scripts/compare-rights`, once it tried standard bodies.

## How it showed

A role with rights on a table, but none on its schema, read and deleted its rows through a `BEGIN ATOMIC` procedure of its own.

## Cause

Naming a table takes `USAGE`, and stored SQL is named when it is made. But it is resolved without a role, and that skipped the schema's right along with the table's.
For bodies this came in with [binding them once](standard-bodies-were-bound-at-each-call.md).

## Fix

Whatever resolves a draft asks for the author's right to name each relation, as it already did for functions and types. That covers policies too.

## Tests

`tests/stories/privileges/schema_usage.story::a_standard_body_needs_usage_on_its_tables_schema`.
