# Equal text queries fell into several groups

Found by the tester of open leads, a model.

## How it showed

`GROUP BY`, `DISTINCT` and `UNION` told `jazz` from `jazz:A`, although `=` calls them equal. So did windows, `ORDER BY`, `INTERSECT`, `EXCEPT` and `IS DISTINCT FROM`.

## Cause

They went by a value's bytes.

## Fix

They go by a sort key without weights and prefixes. SQL that was stored before cluster version 9 keeps its meaning.

A kind of value with its own equality, as `citext` has, was considered. But the entries of old indexes have all of the bytes, so an index would then have changed answers.

The first try missed `DISTINCT`, whose keys had no sort keys, and `IS DISTINCT FROM`. The script found both. Two of its first cases asked which of a group's values is shown. That depends on PostgreSQL's plan, so they were reworded.

## Test

`text_search/queries_and_configurations::equal_text_queries_fall_into_one_group`, and the story `tests/stories/text_search/text_queries.story`. Queries within rows and arrays are still open: `text_search/queries_and_configurations::equal_text_queries_are_equal_within_rows_and_arrays`.
