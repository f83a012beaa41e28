# An index kept the time at which it was made

Found by the tester of SQL, a model.

## How it showed

A partial index whose `IMMUTABLE` function calls `now()` lacked every later row. Queries and deletes missed those, and a unique one admitted duplicates.

## Cause

Entries are computed at their author's time, so that a delete finds them again. A query goes by the present, and used the index all the same.

## Fix

Such an index serves no query. A new one that is unique, or an exclusion constraint, is refused with 0A000. To compute entries at each write's time would leave entries that no delete can find.

Costs: those queries use another index or a scan. An old unique one [refuses the rows that it would misjudge](an-old-unique-index-judged-by-its-authors-time.md).

## Test

`indexes/expressions_and_rebuilds::a_partial_index_that_asks_for_the_time_has_a_new_row`, and the story `tests/stories/indexes/indexes_of_changed_types.story`, which has a mutant.
