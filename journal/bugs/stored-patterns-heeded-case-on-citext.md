# Stored patterns heeded case after their column became citext

Found by the tester of public reports, a model.

## How it showed

After `ALTER … TYPE citext`, `CHECK (mail NOT LIKE 'admin@%')` let 'ADMIN@…' in.

## Cause

Every use of the column was cast back to `text`. That is right for `=`, but `citext` has its own operators for a pattern that is `text`.

## Fix

A `text` column before LIKE or `~` gets no cast. The tester of this fix showed that SIMILAR TO had been missed. It is now stored as the `~` that it stands for (`tests/stories/stored_sql/changed_columns_and_types.story::a_similar_to_check_ignores_case_once_its_column_is_citext`).

## Tests

`tests/stories/stored_sql/changed_columns_and_types.story::a_stored_pattern_ignores_case_once_its_column_is_citext`.
