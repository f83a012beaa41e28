# A handler caught the cast of its function's result

Found by the tester of SQL, a model.

## How it showed

A function gave its handler's answer where PostgreSQL fails. Conversely, a `RETURN QUERY` whose error was caught lost the rows that it had made.

## Cause

`RETURN` converted its value within the block. `RETURN QUERY` gave its rows only once it had them all.

## Fix

The value is converted after the body has ended. A failed query's rows are kept, unless it sorts or writes.
Those two keep none, as before: we would have made rows that PostgreSQL never comes to, since it computes outputs before a sort, and checks a key before it returns the row. So a failed write of several rows still returns fewer than there.

Cost: a `RETURN QUERY` under a handler is not lowered.

## Tests

`routines/loops_and_handlers::a_handler_does_not_catch_the_cast_of_its_functions_result`, and the story `tests/stories/routines/routines_within.story`.
