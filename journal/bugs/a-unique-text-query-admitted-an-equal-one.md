# A unique text query admitted an equal one

Found by the author of a nearby fix, a model.

## How it showed

A unique key on a `tsquery` admitted `jazz:A` beside `jazz`.

## Cause

An entry had all of the value's bytes.

## Fix

From cluster version 9, such an index gets the encoding `UnmarkedQueries`, whose keys have no weights or prefixes. Writes, upserts, builds and loads all make their keys in that one place. An old index keeps its encoding until it is created again.

Costs: a new variant in the catalog. A foreign key to such an index is refused with 0A000, since a parent finds its children by their bytes, and would leave orphans.

## Test

`text_search/queries_and_configurations::a_unique_text_query_admits_no_equal_one`, and the story `tests/stories/text_search/text_queries.story`.
