# A list took its column's new rule for spaces

Found by a tester of the fixes, a model.

## How it showed

After a column became or ceased to be a `char(n)`, an `IN` list treated trailing spaces otherwise, and a unique index admitted duplicates. One of the three cases did not show in 0.4.0.

## Cause

`IN` gives its strings the type of its left side, whatever their casts say. PostgreSQL stores an array, whose type stays.

## Fix

Before such a change, the constants of a list are written as `= ANY` or `<> ALL` of an array with a cast. A cast on the column would differ from PostgreSQL where it becomes `text`.

Cost: as in PostgreSQL, `ON CONFLICT … WHERE state IN (…)` may then get 42P10 until the index is made anew.

## Test

`stored_sql/changed_columns_and_types::a_list_keeps_its_meaning_when_its_column_leaves_or_becomes_char`, and the story `tests/stories/stored_sql/retyped_literals.story`, which has a mutant.
