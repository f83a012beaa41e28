# An upsert missed its partial index by a parameter

Found by the tester of a user's work, a model.

## How it showed

`ON CONFLICT (seat) WHERE status = $3`, as SQLAlchemy sends it, failed with 42P10.

## Cause

The index's predicate had to follow when the statement was bound, before any parameter has a value.

## Fix

Such an upsert keeps its condition, and each run picks the indexes whose predicates follow under its parameters. It is no short write.

## Test

`writes/upserts::an_upsert_finds_its_partial_index_by_a_parameter`, and the story `tests/stories/prepared_statements/prepared_meanings.story`.
