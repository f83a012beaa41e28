# Volatile calls were multiplied through views and correlated WITH queries

Found by the author of a nearby fix, a model, while comparing variants with PostgreSQL.

## How it showed

A volatile condition on a view's column ran for each joined row. A volatile WITH query in a correlated subquery ran past its LIMIT.

## Cause

Rows were told apart only if FROM named their table itself. A WITH query was read in part only if its reader is opened once in the whole statement.

## Fix

The tables below a view or a subquery count too, unless it groups or has an outer join. A WITH query that is made anew at each opening is judged within that opening.

## Test

`volatile_functions/number_of_calls::volatile_calls_through_views_and_repeated_readers_are_not_multiplied`. Computed rows have a test of their own, `volatile_functions/number_of_calls::a_volatile_condition_on_computed_rows_is_not_multiplied_by_a_join`.
