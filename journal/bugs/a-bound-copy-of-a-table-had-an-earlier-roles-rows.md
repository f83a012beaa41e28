# A bound copy of a table had an earlier role's rows

## Who found it

The tester of the last fixes, a model. A fix of that day had caused it.

## How it showed

A `CREATE TABLE AS` that was bound under one role and executed under another copied the rows that the first role's policies give.

## Cause

[Every portal](a-portal-followed-a-later-role.md) was planned for the role of its Bind. PostgreSQL applies the policies of a utility statement at its Execute.

## Fix

A utility statement keeps only the search path of its Bind.

## Test

`tests/bugs/outcomes/a_bound_create_table_as_copies_the_rows_of_the_role_that_runs_it.py`.
