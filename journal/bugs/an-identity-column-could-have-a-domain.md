# An identity column could have a domain

Found by a model, during the review of the fixes.

## How it showed

`ALTER COLUMN … TYPE` gave an identity column a domain, where PostgreSQL gives 22023. So did `CREATE TABLE`, `ADD COLUMN` and `ADD GENERATED`, in 0.4.0 too.

## Cause

The sequence's type was judged by the domain's base type.

## Fix

All four ask `type_of_numbers`, which refuses a domain. Nothing else was tried.

Cost: a column that 0.4.0 has made so must get its base type before its identity can be restored from a dump, or copied by `LIKE`. The changelog says so.

## Tests

`sequences/sequences::an_identity_column_cannot_have_a_domain`.
