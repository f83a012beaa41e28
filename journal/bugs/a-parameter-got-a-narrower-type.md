# A parameter that was used twice got a narrower type

## How it showed

`$1::timestamptz` lost its time, because `day = $1` in WHERE had made it a date.

## Cause

WHERE was bound before the select list, and each written value was coerced before the next was bound.

## Fix

Clauses are bound in PostgreSQL's order, and a row's values are coerced once all are bound. Two uses that deduce different types fail with
42P08, unless one is a string.

## Tests

`prepared_statements/parameters::a_parameter_gets_the_type_that_postgresql_gives_it` in `tests/stories`.

## Attempts to break it

A second engineer, who did not write the fix, tried 22 statements that use a parameter twice, in joins, `HAVING`, `LIMIT`, `FILTER`, `RETURNING`, `ON
CONFLICT`, unions and subqueries. All behaved as on PostgreSQL 15.

## Cost

None.
