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

`tests/stories/expressions/rejected_statements.story::ambiguous_fields_and_locks_on_missing_rows_are_rejected`. Its cases came unchanged from `expressions/rejected_statements::doubtful_names_and_locks_are_judged_as_in_postgresql`.

## Attempts to break it

A second review compared some 250 locking queries, 64 quoted names and 17 fields with PostgreSQL 15 and 782cca0b. None that both ran was rejected, and a locking subquery locked the same rows as in PostgreSQL.
A few that PostgreSQL rejects were run, with the right rows. One whose outer condition is `IN` with a subquery is [now rejected](unlike-records-and-rare-casts-and-locks-were-run.md).

A dump of 782cca0b no longer restored if one of its views broke the new rules. Definitions that are made with an empty search path, as a dump's are, are now spared by all of them
(`tests/stories/stored_sql/restored_definitions.story::a_dump_restores_views_that_are_now_rejected`).

## Cost

Such statements now fail, as in PostgreSQL.
