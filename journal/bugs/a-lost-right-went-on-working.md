# A right that had been taken away went on working

## How it showed

A `DO` block updated a table seconds after the `REVOKE`. An open transaction dropped a slot after `NOREPLICATION`. A former superuser lifted
a limit from within a routine.

## Cause

Rights were compared with the present only before the client's own statements. Three checks went by the snapshot or by the login alone.

## Fix

Rights are reviewed before each statement and expression of a routine. Replication, limits, a routine's `SET` clauses and all that takes a
superuser ask both the snapshot and the present.

## Tests

`a_revoke_stops_the_next_statement_of_a_routine` in `crates/sql/session/tests/roles.rs`.
`tests/bugs/access/a_role_that_has_lost_a_right_cannot_go_on_using_it.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried plans that were made before the `REVOKE` or by another role, which held. [A
stream](a-stream-outlived-its-right.md) and [a domain's check](a-domains-function-was-open-to-all.md) did not, and are fixed.

## Cost

A routine of any role but the founder reads the catalog again after each change of schema that happens while it runs.
