# A standard body took its argument's collation

Found by the tester of SQL, a model.

## How it showed

`RETURN lower(name)` folded by the caller's collation, and PostgreSQL by the database's.

## Cause

Every kind of body was given the collation of its call.

## Fix

Only a body in quotes is. One that 0.4.0 has stored counts as that, and so keeps its meaning.

## Test

`routines/calls_and_results::a_standard_body_takes_no_collation_from_its_arguments`, and the story `tests/stories/collations/collations_in_stored_sql.story`.
