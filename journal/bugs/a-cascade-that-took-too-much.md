# DROP … CASCADE took a domain's columns, or left a foreign key without its index

## How it showed

Dropping a function that a domain's check called dropped the domain, and every column of it. In another case a foreign key outlived its parent's index, and each write panicked.

## Cause

The cascade knew only whole objects, apart from tables. It also copied all affected tables before it edited any, and so put back stale copies.

## Fix

One function, `drop_uses`, drops the least part that holds the SQL, and takes each object afresh for each step. A domain loses only its check or its default.

## Tests

`tests/stories/stored_sql/stored_sql.story`, and in `tests/bugs/stored`:

- `stored_sql/called_functions::dropping_a_function_keeps_the_columns_of_a_domain_that_checks_with_it`
- `stored_sql/called_functions::dropping_a_function_leaves_no_foreign_key_without_its_index`

## Attempts to break it

A second engineer, who did not write the fix, dropped a function, a type and a sequence from under defaults, checks, indexes, a generated column, a parameter and views. What was left was as in PostgreSQL.

## Cost

None. Where a domain's default names what is dropped, PostgreSQL drops the domain and its columns, and we keep them.
