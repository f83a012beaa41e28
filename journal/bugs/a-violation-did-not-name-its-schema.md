# A violation did not name its schema

Found by the tester of a user's work, a model.

## How it showed

`SCHEMA_NAME` in a handler, and the same field in a driver's error, were empty for a broken constraint.

## Cause

The errors were given only the table's own name.

## Fix

`report::about` names both, for every kind of constraint and for conflicts.

## Test

`constraints/declared_constraints::a_violation_names_its_tables_schema`.
