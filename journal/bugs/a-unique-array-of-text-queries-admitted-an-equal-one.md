# A unique array of text queries admitted an equal one

Found by a tester of the fixes, a model.

## How it showed

A unique key on a `tsquery[]` admitted `{jazz:A}` beside `{jazz}`. So did one on a composite type with such a field.

## Cause

The choice of [the encoding without marks](a-unique-text-query-admitted-an-equal-one.md), its keys, `ALTER COLUMN TYPE` and foreign keys each looked for the type `tsquery` itself.

## Fix

All four now take arrays and rows too. The choice of an encoding has no catalog at hand, so every new unique key on a composite type gets that one. Its bytes differ only if there is a query.

Cost: as for a bare `tsquery`, a foreign key to such a key is refused with 0A000.

## Test

`constraints/a_unique_array_of_text_queries_admits_no_equal_one.py`, and the script `text_queries_within.sql`, which has a mutant.
