# A column in an IN list changed the type of its constants

Found by the tester of open leads, a model.

## How it showed

`rate IN (1.1, 2.2)` found a `real` 1.1, but `rate IN (1.1, 2.2, usual)` did not.

## Cause

One column made the binder compare every item by itself.

## Fix

Two or more constants get one type with the left side in any case.

## Tests

`tests/stories/expressions/values_and_casts.story::a_list_with_a_column_still_gives_its_constants_one_type`.
