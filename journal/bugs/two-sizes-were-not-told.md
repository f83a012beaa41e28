# Two sizes were not told

## How it showed

`pg_tablespace_size` was NULL, and failed with 22P02 for a name. `pg_notification_queue_usage` was always 0. And a function in `public` could capture a call of `pg_database_size`.

## Cause

The first two measured nothing. The third was not among the built-in functions that hide a user's.

## Fix

- The size of `pg_default` is storage's estimate for all its keys.
- Each listener has a queue of its own, so the usage is that of the fullest on any gateway. A new question asks every thread, and is repeated for up to 1.4 s while one has yet to receive what the caller can see.
- Both functions for sizes are declared like other built-in ones.

A new check may not call the first two, since they now have to wait. In one that is stored, or in a dump, they give 0 and NULL as before.

## Tests

`tests/stories/catalog/options_and_settings.story::the_sizes_of_a_tablespace_and_of_the_notification_queue_are_told` and `tests/stories/privileges/schema_usage.story::no_function_captures_a_call_for_a_size`.
`tests/stories/stored_sql/restored_definitions.story::a_dump_restores_a_check_that_asks_for_a_size` covers such checks.

## Attempts to break it

A second review tried each type of argument, a role without grants, and views, defaults and checks that eaac8eb4 had stored or that it and 95cb781 had dumped. They held. [Other calls could be captured](a-function-captured-a-cast.md), though.

## Cost

Gateways have one more question and answer. `pg_notification_queue_usage` costs about as much as a query of `pg_stat_activity`.
