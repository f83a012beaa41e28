# Views were accepted that PostgreSQL rejects

## How it showed

A view could have `pair()::t` for a function that returns `record`, `array_agg((id, v))::t[]`, or `v IS NULL` under `GROUP BY v::text`.
Its dump did not restore in PostgreSQL. The first two could not be read once `t` got a column.

## Cause

A record of unknown shape was spared in case it had a composite type in PostgreSQL. A column was told from its cast only if it was a whole output or sort key.

## Fix

- Only a row constructor or a whole row can be cast to a composite type, and no array of records (`may_cast_record`). A statement that makes a `record` of a composite value, by a cast or `NULLIF`, is spared, since that changes no type in PostgreSQL. So are routines.
- A column needs its own key wherever PostgreSQL surely adds no cast (`note_bare_operand`): in a test for NULL, among branches or elements of one type, and in a few functions that take any type. It is spared if another key reads it.

Stored views and those of a dump are spared. Other operands, and records that are passed without a cast, [came later](rare-keys-records-and-loops-were-run.md).

## Tests

`tests/stories/stored_sql/restored_definitions.story::a_view_that_postgresql_rejects_spoils_no_dump` and `tests/stories/types/records.story::a_functions_record_is_not_cast_and_an_operand_needs_its_key`.

Some 2,000 casts and groupings were compared once with PostgreSQL 15. None that both had run is rejected.

## Attempts to break it

A second review compared some 1,900 casts and groupings with PostgreSQL and eaac8eb4: subqueries, branches, arrays, aggregates, unions, parameters, `USING`, and `EXECUTE` in routines and triggers.
One kind of valid SQL had come to fail: `coalesce(NEW, OLD)::t` in a trigger's `WHEN`, where a whole row is a `record` here. Such an expression of a table is now spared: `tests/stories/stored_sql/changed_columns_and_types.story::a_tables_own_expression_may_cast_its_whole_row`.
A backup and a dump that eaac8eb4 made of the three views restore, and give the same rows. The three moved cases are unchanged, hold on PostgreSQL and fail on eaac8eb4.

Another review tried eleven such casts in checks, conditions of triggers and indexes, and then renamed, added and dropped columns and renamed the table. All that were accepted went on as in PostgreSQL.
Two kinds were rejected when they were made, [by other rules](a-tables-whole-row-lacked-its-type.md).

## Cost

Such statements now fail, as in PostgreSQL.
