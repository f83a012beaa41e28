# An OR applied one alternative's limit to all

Found by the tester of queries, a model.

## How it showed

`(event = 1 AND status = 'free') OR event = 2 OR id = 77` found 21 of 41 rows, with an index on `(event, section, status)`.

## Cause

Two alternatives that share an index are read as one part. The second's ranges were added to the first's, whose limits on later keys then dropped entries of both.

## Fix

`Access::widen_to` unites two accesses. It names every field, and keeps only the limits that both have.

## Tests

`tests/stories/queries/joins_and_alternatives.story::an_or_over_two_indexes_finds_the_rows_of_every_alternative` and `tests/stories/plans/alternatives.story`.
