# Names in stored SQL came to mean something else

## How it showed

A call of a built-in function in a view, a default or an index turned into a user's function, even a stranger's. `RENAME COLUMN` rewrote the number 2024 and fields of the same name. A check on the whole row was dropped or redirected. A view showed another column after one was dropped, or saw a column of the query that used it. Temporary objects were captured, or blocked other sessions' changes.

## Cause

Stored SQL was bare text. It was bound again at each use, along another search path than its author's, and renames patched it by tokens.

## Fix

[Stored SQL is bound once](../stored-sql.md), and keeps what each name meant. A view is bound with the query around it out of sight.

## Tests

`tests/stories/stored_sql/stored_sql.story`, `scripts/fuzz-stored-sql`, and in `tests/bugs/stored`:

- `stored_sql/called_functions::a_stored_call_of_a_built_in_function_stays_that_function`
- `stored_sql/called_functions::stored_sql_calls_the_functions_that_its_author_meant`
- `stored_sql/called_functions::stored_text_calls_the_function_that_its_author_meant`
- `stored_sql/changed_columns_and_types::renaming_a_column_leaves_fields_of_the_same_name_alone`
- `stored_sql/changed_columns_and_types::renaming_a_column_leaves_literals_and_keywords_alone`
- `indexes/expressions_and_rebuilds::a_whole_row_in_a_check_or_an_index_outlasts_changes_of_columns`
- `views/stored_and_writable_views::a_view_keeps_its_columns_when_an_earlier_one_is_dropped`
- `views/stored_and_writable_views::a_view_keeps_its_columns_when_another_is_dropped`
- `views/stored_and_writable_views::a_view_sees_no_column_of_the_query_that_uses_it`
- `a_permanent_table_cannot_come_to_depend_on_a_temporary_type.py`
- `stored_sql/changed_columns_and_types::temporary_objects_of_another_session_block_no_change_of_schema`

## Attempts to break it

A second engineer, who did not write the fix, ran some 55 schemas with renames, rivals to built-in functions and types, overloads and cascades, here, on commit 95cb781 and on PostgreSQL. Each was also
dumped, and restored from a backup of that commit. No name was captured. Two kinds of change that used to work were now refused, and are fixed since:
that of [a table whose row type a view uses](a-row-type-could-not-change.md), and dropping [a function behind a check](changes-were-refused-for-a-name-in-a-body.md).

## Cost

The stored form of the catalog has changed. After an earlier release's backup is restored, the first change of schema in each database also writes every object that has SQL. A view now depends on each column that its `*` covers, as in PostgreSQL.
