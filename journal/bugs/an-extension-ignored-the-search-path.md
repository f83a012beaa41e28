# An extension ignored the search path

## How it showed

The bare name of an extension's function was found although its schema was not in the search path. PostgreSQL fails with 42883.

## Cause

Such functions are built in, and the search asked only whether their extension is there.

## Fix

It also asks for the schema. Three things are spared: stored SQL, the body of a function within a table's expression, and definitions that are made with an empty search path, as those of an earlier release's dump are.

## Tests

`tests/stories/queries/name_resolution.story::an_extensions_functions_are_found_by_the_search_path` and `tests/stories/stored_sql/restored_definitions.story::a_dump_restores_what_a_statement_may_no_longer_say`.

## Attempts to break it

A second review changed the path beneath views, defaults, checks, generated columns, indexes, domains, triggers' conditions, prepared statements, definers and routines with a path of their own, and renamed the table and the schema.
Nothing that PostgreSQL 15 and 782cca0b both ran was rejected, and a dump of 782cca0b restored.

## Cost

A statement or a routine that relied on it must name the schema, or have it in its path.
