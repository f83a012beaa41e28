# An aggregate forgot its domain

## How it showed

`mode` and `percentile_disc` of a domain had its base type. A table that was made from such a query lacked the domain, and so its check.

## Cause

The slot of an aggregate was given no domain. That is right for `min`, `max` and `sum`, which PostgreSQL declares for base types. These two are declared for any type.

## What was tried first

The slot took the domain of what is sorted, and nothing else changed. A second review compared 252 statements with PostgreSQL, and found valid work that this failed.
Over no rows these aggregates give NULL, which PostgreSQL stores even if the domain forbids it. Here `CREATE TABLE AS` and `INSERT … SELECT` then failed with 23502 or 23514.

PostgreSQL tests a value when it enters a domain. Here a table has copies of the domain's checks, which tested every row that was written.

## Fix

- The slot takes the domain of what is sorted.
- The binder marks a written value that has its column's domain already. A write skips the copied checks for a NULL that is so marked, or that is in a column which an update does not set.
  That also mends the NULLs of outer joins and empty subqueries, which were rejected.

Any value but NULL is still tested. Only a check that is not immutable could tell, and a mistake in the marks thus cannot let in a bad number.

## Tests

`tests/stories/expressions/rejected_statements.story::a_few_rare_values_have_postgresqls_type_and_length`, and the story `tests/stories/domains/domains_of_results.story` with PostgreSQL 15's answers.

## Cost

None for a table without a domain.

## A second reading

119 statements that write a NULL to a `NOT NULL` domain, or use such a row, were compared with PostgreSQL 15. No `INSERT`, `UPDATE` or `MERGE` stored a NULL that PostgreSQL refuses.
The differences are exotic. Here such a NULL is refused in a row variable, in a cast to the table's type and from an array.
An array's element and `lag` with a default have the base type.

One case let a NULL in: `ALTER … TYPE` to a domain with the same constraint took that for validated. A column that gets another domain is now validated in full.
