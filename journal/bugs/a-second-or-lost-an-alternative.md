# A second OR lost the alternative that no index serves

Found by the tester of queries, a model.

## How it showed

`(due IS NULL OR due < 5 OR due > 40) AND (due > 45 OR pinned)` read only `due > 45`.

## Cause

An OR's alternatives replace the ranges so far if each is guessed to be narrower. The first OR's guesses added up to more than the table, so an alternative with no bounds passed.
Ranges without bounds were then removed, which is right only if there is no other.

## Fix

One range without bounds now means the whole index, so no guess decides which rows are found. The guess is also capped at the table's size.

## Tests

`tests/stories/queries/joins_and_alternatives.story::a_second_or_keeps_the_alternative_that_no_index_serves` and `tests/stories/plans/alternatives.story`.
