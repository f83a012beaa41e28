# A volatile WITH query ran past its reader's LIMIT

Found by the tester of a user's work, a model.

## How it showed

Under an INSERT or an aggregate, a batch of two refunds made all 50.

## Cause

The executor looked for the LIMIT only from the root of the plan, through a few kinds of operator.

## Fix

`optimize/read_in_part.rs` marks each WITH query whose only reader is opened once and may stop early, in subqueries too.
One that has several readers, or a reader that runs for each outer row, is still made whole.

## Tests

`tests/bugs/queries/a_volatile_with_query_stops_at_its_readers_limit.py` and `tests/stories/volatile_functions/volatile_joins.story`.
