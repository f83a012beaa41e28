# An earlier schema hid only functions of equal signatures

Found by the tester of SQL, a model.

## How it showed

`fee(1)` got 42725 with `fee(int, int DEFAULT 0)` in one schema of the path, and `fee(int)` in another.

## Cause

Whole signatures were compared. PostgreSQL compares the types of the arguments that are given.

## Fix

So do we.

Cost: none.

## Tests

`queries/name_resolution::a_function_with_a_default_hides_one_in_a_later_schema`, and the story `tests/stories/routines/routines_within.story`.
