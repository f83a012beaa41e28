# A recheck tested a barrier view's volatile condition last

Found by a tester of 0.5.0, a model. It needs PostgreSQL's READ COMMITTED, and 0.4.1 does not have it.

## How it showed

A role waited for a row of a `security_barrier` view, which the row then left. The role's own condition was given the new values, and could quote them in an error or a notice (S3).

## Cause

A recheck put all volatile conditions last, including those of a view, such as `promoter = my_promoter()`. Only a barrier over one bare table was safe, since its conditions count as a policy.

## Fix

Volatile conditions now come last in their own query. On leaving any subquery that is not merged into the outer one, the planner makes them steps. PostgreSQL has the same order. It costs nothing.

## Test

`a_condition_is_not_shown_a_row_that_left_its_barrier_view_during_a_wait` in `tests/stories/waits/rechecked_rows.story`, and a mutant.
