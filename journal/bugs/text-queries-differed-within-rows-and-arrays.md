# Equal text queries differed within rows and arrays

Found by the author of a nearby fix, a model.

## How it showed

`ARRAY['jazz:A'::tsquery] = '{jazz}'` was false, and rows that differed only so fell into two groups. `@>`, `&&`, `array_position`, `array_remove`, `array_replace`, `min`, `max`, `greatest` and a recursive `UNION` went by the marks too.

## Cause

Rows and arrays are compared by the bytes of their values. Only a query that stood alone, and the grouping of arrays, went by a key without marks.

## Fix

`Value::unmarked` descends into arrays and rows. The binder uses it wherever a type holds a query at any depth, which the catalog tells for a composite type, and its shapes for an anonymous record. A function that compares elements has a flag for it. SQL that was stored before cluster version 9 keeps its meaning.

The first try left `@>` to a GIN index, whose terms have the marks, so the index changed the answer. A comparison with PostgreSQL caught that.

To change the equality of `Value` itself was not tried: old indexes and checks rest on it.

Costs: such a comparison uses no index. A record whose fields the binder does not know is copied before it is compared.

## Test

`text_search/queries_and_configurations::equal_text_queries_are_equal_within_rows_and_arrays`, and the story `tests/stories/text_search/text_queries_within.story`.
