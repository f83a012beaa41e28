# ROW_COUNT ignored an expression with a subquery

Found by the tester of clients and SQL, a model, from an earlier tester's lead.

## How it showed

After `n := (SELECT …)`, `ROW_COUNT` was still the earlier statement's.

## Cause

PostgreSQL runs such an expression as a query, which sets the count.

## Fix

An expression with a subquery, a FROM or a WHERE sets it. That goes by the syntax, since plans have subqueries of their own making.

## Test

`routines/loops_and_handlers::row_count_follows_an_expression_with_a_subquery`.
