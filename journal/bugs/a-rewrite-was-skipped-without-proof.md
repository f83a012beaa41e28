# A rewrite was skipped without proof

## How it showed

- A key that went from `"char"` to `text` was sorted otherwise, so lookups missed its rows and duplicates got in.
- Widening a column left the entries of `to_hex(n)`, and the verdicts of checks, as they were for the old type.
- `USING code::varchar(3)` changed no value.

## Cause

The shortcut asked only whether the value was the column itself, under at most one cast of any kind.

## Fix

It now needs proof that each cell, each index's keys, order and predicate, and each check come out the same (`ddl/widening.rs`). Otherwise the table is rewritten.

## Tests

- `a_rewrite_is_skipped_only_if_nothing_would_come_out_otherwise`, in crates/sql/session/tests/migrations.rs
- `a_counter_with_its_usual_checks_and_indexes_is_still_widened_in_one_commit`, in crates/sql/session/tests/migrations.rs
- tests/stories/schema/altered_tables.story::a_key_that_becomes_text_is_sorted_anew
- tests/stories/schema/altered_tables.story::a_cast_in_using_is_applied_when_a_column_is_widened
- tests/stories/indexes/expressions_and_rebuilds.story::widening_a_column_rebuilds_its_expression_indexes

## Attempts to break it

A second engineer, who did not write the fix, made 684 changes between pairs of types, with and without a key, and compared values, order, lookups and
duplicates with PostgreSQL's. They differed only where a type or a cast is refused.

## Cost

Widening is a rewrite if an index or a check does more with the column than to compare it and to calculate with integers.
