# An implied cast was lost with its column's type

Found by the author of a nearby fix, a model.

## How it showed

When a `numeric` column became an integer, `total / 2` in its checks and indexes became a division of integers. So a check admitted or refused other rows than in PostgreSQL. `length(code)` kept a `varchar` from becoming a number.

## Cause

PostgreSQL stores implicit casts, and keeps them when it binds the expression again. We store text.

## Fix

Before the change, each operand is tried with a cast to `numeric`, `float8` and `text`. A cast is kept if the expression is bound just as without it. To have the binder note its casts would be cheaper, but a bound expression does not know where it was written.

Cost: the work grows with the square of an expression's size, once for each change of type.

## Test

The script `tests/stories/stored_sql/retyped_literals.story`.
