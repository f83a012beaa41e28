# Old rows were treated as new

## How it showed

After its function had been replaced, a generated key changed with any update or rewrite, and its children lost their parent. A rewrite also failed
on rows that a `NOT VALID` constraint excuses.

## Cause

Every version of a row was completed like a new one: all generated columns computed, and all checks tested.

## Fix

As in PostgreSQL, an update computes only the generated columns that follow from what it sets, or all after a `BEFORE` trigger. A rewrite computes
only those that it adds, and tests only what is validated. So the last commit of an online check now fails if the table has been rewritten since its scan.

## Tests

- `a_rewrite_leaves_alone_what_it_was_not_asked_to_change`, in crates/sql/session/tests/migrations.rs
- `a_check_is_not_called_valid_over_rows_that_were_rewritten_after_its_scan`, in the same file
- tests/stories/schema/altered_tables.story::a_generated_key_keeps_its_value_while_its_sources_do
- tests/stories/schema/altered_tables.story::a_rewrite_leaves_constraints_that_are_not_valid_alone

## Attempts to break it

A second engineer, who did not write the fix, tried `ON CONFLICT`, `MERGE`, a changed key, cascades, triggers, and rewrites beside a `NOT VALID`
check. The rule held. PostgreSQL 15 differs in three cases, once the function has been replaced: it computes the column again in any `ON CONFLICT` or
`MERGE` update, and did not for `SET … = DEFAULT`.

## Cost

None.
