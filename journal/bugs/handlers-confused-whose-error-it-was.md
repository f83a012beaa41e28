# Handlers confused the gateway's errors with a routine's

## Who found it

The tester of clients, a model.

## How it showed

`WHEN OTHERS` caught a 40001 of the gateway's own second run. And no handler caught a routine's own error that ended in "is not supported".

## Cause

Errors were told apart by their Rust type and their message.

## Fix

RAISE marks its errors. A handler sees those, and no other 40001 or refusal.

## Test

`tests/stories/routines/loops_and_handlers.story::a_handler_catches_no_40001_that_the_gateway_raises`, `tests/stories/routines/loops_and_handlers.story::a_handler_catches_a_routines_own_feature_not_supported`.
