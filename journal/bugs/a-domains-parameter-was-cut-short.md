# A parameter that was cast to a domain was cut short

Found by the tester of clients, a model.

## How it showed

`$1::code` turned 'GOLDFISH' into 'GOLD', where PostgreSQL fails with 22001.

## Cause

The parameter got the base type, and the explicit cast truncated it.

## Fix

A parameter that gets its type from such a cast is converted as by an assignment.

## Tests

`tests/stories/domains/checks_and_casts.story::a_parameter_that_is_cast_to_a_domain_is_not_cut_short`.
