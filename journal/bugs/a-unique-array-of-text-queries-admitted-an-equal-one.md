# A unique array of text queries admitted an equal one

Found by a tester of the fixes, a model.

## How it showed

A unique key on a `tsquery[]` admitted `{jazz:A}` beside `{jazz}`.

## Cause

The choice of [the encoding without marks](a-unique-text-query-admitted-an-equal-one.md), its keys, `ALTER COLUMN TYPE` and foreign keys each looked for the type `tsquery` itself.

## Fix

All four now take arrays and rows too. The script first failed for a key on a composite column, which is refused with 0A000 whatever its fields are. It now has a second array there.

Cost: as for a bare `tsquery`, a foreign key to such a key is refused with 0A000.

## Test

`text_search/queries_and_configurations::a_unique_array_of_text_queries_admits_no_equal_one`, and the story `tests/stories/text_search/text_queries_within.story`, which has a mutant.
