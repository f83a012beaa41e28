# A change of a table did not ask for USAGE on just what it computed

## How it showed

An owner who had lost `USAGE` on a schema that a check reaches could not add a `serial` column or drop the primary key. Yet a lone `VALIDATE CONSTRAINT` computed that check for her.

## Cause

A rewrite tested every check again, and asked for all of the table's expressions. A task that runs after its statement's commit was taken off the list before anything was asked.

## Fix

As in PostgreSQL, a rewrite tests only the checks that are new or read a column which it changes (`checks_of_copies`), and a check that is valid is not validated again.
A rewrite asks for those checks, for the generated columns that it adds, and for its indexes. If only the primary key changes, an index gets the keys that it had, and is not asked for.
Tasks that run after the commit are asked for like the others. Making a check that reaches a closed schema fails with 42501, and no longer with 0A000.

## Tests

In `tests/stories`: `privileges/schema_usage::a_rewrite_needs_no_usage_for_what_it_leaves_alone` and `privileges/schema_usage::a_change_of_a_table_needs_usage_for_all_that_it_computes`.

## Attempts to break it

A second review compared some 40 rewrites under checks and domains with PostgreSQL: swapped columns, collations, whole rows, generated columns, and a check whose function had gone. No row got past a check.
Of 30 changes by an owner who had lost `USAGE`, none computed anything in the closed schema but the keys that an index already had.
PostgreSQL refuses to add a primary key there, since it prepares all of the table's expressions.

## Cost

None.
