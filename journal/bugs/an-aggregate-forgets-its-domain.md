# An aggregate forgets its domain

**This is open.** One fix was tried, and was not kept.

## How it shows

`mode` and `percentile_disc` of a domain have its base type. A table that is made from such a query lacks the domain, and so its check.

## Cause

The slot of an aggregate is given no domain. That is right for `min`, `max` and `sum`, which PostgreSQL declares for base types. These two are declared for any type.

## What was tried

The slot took the domain of what is sorted, as that of `first_value` does. A second reader compared 252 statements with PostgreSQL, and found valid work that this failed.
Over no rows these aggregates give NULL, which PostgreSQL stores even if the domain forbids it. Here `CREATE TABLE AS` and `INSERT … SELECT` then failed with 23502 or 23514.
A fix would also have to skip the domain's check for a value that has its type already, in every write. That was not tried.

The same test shows two more differences. No code was tried for them, since each needs something new:

- An access list needs the type `aclitem`.
- PostgreSQL casts an empty `"char"` to a `char(n)` that holds a zero byte. No text can hold one here.

## Tests

`tests/bugs/queries/a_few_rare_values_have_postgresqls_type_and_length.py`, which is expected to fail.

## Cost

None.
