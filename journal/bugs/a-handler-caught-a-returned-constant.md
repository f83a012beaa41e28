# A handler caught the conversion of a returned constant

Found by the tester of public reports, a model.

## How it showed

`RETURN 99999` in an immutable function of type `smallint` gave the value of its handler. PostgreSQL fails with 22003.

## Cause

The conversion of a constant was inlined inside `Op::Catch`.

## Fix

`Op::Uncaught` lets its failure pass that body's handlers. It costs nothing.

## Test

`stored_sql/inlined_plpgsql::a_handler_does_not_catch_the_conversion_of_a_returned_constant`.
