# An OR over wide rows lost some, and doubled others

Found by the tester of queries, a model.

## How it showed

With rows of 17 KB, `owner = 500 OR id = ANY(300 ids) OR id > 595` counted too few rows, and in another order too many.

## Cause

A reader puts off the keys of a long list, and fetches some 4 MB of rows at a time. The union of several readers took their points and waiting rows, but not those keys.

## Fix

`Reader::take_row_keys` hands over all of a reader's keys, and asserts that nothing is left in it.

## Tests

`tests/stories/queries/joins_and_alternatives.story::an_or_over_wide_rows_gives_each_row_once` and `tests/stories/plans/alternatives.story`.
