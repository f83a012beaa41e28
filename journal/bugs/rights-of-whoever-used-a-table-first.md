# The right to a check's function depended on who used the table first

## How it showed

A role without `EXECUTE` was refused a plain `SELECT`, or allowed an `INSERT`, according to whose statement came first on its thread.

## Cause

The right was asked for while the table's expressions were bound, and the result was kept for all roles.

## Fix

They are bound for nobody in particular. Each statement that stores rows asks for the right itself.

## Tests

In `tests/bugs/stored`:

- `privileges/owners_and_grants::rights_do_not_depend_on_who_used_a_table_first`

## Attempts to break it

A second engineer, who did not write the fix, tried checks, defaults, generated columns and indexes, with `INSERT`, `UPDATE`, `DELETE` and `MERGE`. No
function ran without the right. But a write [was refused](a-write-needed-a-function-that-it-did-not-call.md) for a default or a generated column that it does not evaluate.

## Cost

None.
