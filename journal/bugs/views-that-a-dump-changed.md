# A dump changed views, or left them out

## How it showed

Restored views gave other rows, were read-only, or failed because they came before a key, a sequence or a type that they needed.

## Cause

Names were respelled by their spelling, a changed table was wrapped in a subquery, and `pg_depend` listed only some of what stored SQL names.

## Fix

[Stored SQL is bound once](../stored-sql.md). What is shown and what `pg_depend` lists are both derived from its references.

## Tests

`tests/stories/stored_sql/stored_sql.story`, `scripts/fuzz-stored-sql`, and in `tests/bugs/stored`:

- `a_dump_keeps_a_view_whose_table_has_gained_a_column.py`
- `a_dump_keeps_a_with_query_that_is_named_like_its_table.py`
- `a_dump_orders_a_view_after_what_it_needs.py`
- `pg_dump_keeps_what_a_view_means.py`
- `pg_dump_restores_what_depends_on_keys_types_and_functions.py`

## Attempts to break it

A second engineer, who did not write the fix, restored the dumps of some 55 schemas here and on PostgreSQL. Two [did not restore](a-dump-lost-a-table-whose-check-calls-a-function.md).
A domain [came before the types in its functions](a-domain-was-dumped-too-early.md). All three are fixed.

## Cost

A view is shown with its `*` spread out.
