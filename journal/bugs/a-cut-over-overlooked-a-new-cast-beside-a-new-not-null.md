# A cut-over overlooked a new cast beside a new NOT NULL

## How it showed

Found by a tester of the import's fixes, a model. The source's unique index went from a time to its date. The target kept the old one, and admitted two visits on one day.

## Cause

PostgreSQL prints an index with other casts after its column's type has changed. So the comparison ignored all casts once both sides had changed the column in any way.

## Fix

That guess is gone. [The source judges both definitions](a-cut-over-overlooked-a-second-change-of-one-object.md).

## Tests

- `tests/bugs/import/a_cut_over_notices_a_new_cast_beside_a_new_not_null.py`
