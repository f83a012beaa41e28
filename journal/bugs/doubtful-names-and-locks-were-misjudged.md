# Doubtful names and locks were misjudged

## How it showed

A few statements that PostgreSQL rejects were run, and one locking subquery that it runs was refused.

## Cause

Each is a rule of its own that the binder lacked.

## Fix

- `(row).field` fails if the relation has two such columns, or, outside a view, if an alias hides the name.
- A relation's name in a string may not go on after its closing quote.
- A `COALESCE` does not rule out the missing rows of an outer join, so that side cannot be locked. The conditions of the query around a locking subquery do count.
- A recursive query may not begin with `INTERVAL '1' DAY` and go on with a computed interval.

Views that were stored before go on working.

## Tests

`tests/bugs/queries/ambiguous_fields_and_locks_on_missing_rows_are_rejected.py`. Its cases came unchanged from `doubtful_names_and_locks_are_judged_as_in_postgresql.py`, where one is still open.

## Attempts to break it

None yet.

## Cost

Such statements now fail, as in PostgreSQL.
