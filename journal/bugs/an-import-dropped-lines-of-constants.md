# An import dropped lines of constants

## How it showed

A function's text lost each line that began with `\restrict ` or `\unrestrict `, and the import reported success.

## Cause

`pg_dump` puts two such commands for psql around its statements. The importer removed every line that looked like them.

## Fix

It reads the random key from the dump's first command, and removes only the two that have it.

## Tests

`an_import_keeps_every_line_of_a_function` in tests/bugs/import.

## Attempts to break it

A second review imported a function whose constant had both commands and a comment as lines. It gave the same text on both sides.

## Cost

None.
