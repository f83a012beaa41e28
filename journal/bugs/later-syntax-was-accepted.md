# Later syntax was accepted

## How it showed

`SELECT 1_000` and a subquery in `FROM` without an alias were run, and so was an `ORDER BY` of unlike records from a function. PostgreSQL 15 rejects them.

## Cause

The parser is a later version's. Only a function's result reveals the shapes of such records.

## Fix

Both forms fail with 42601 in a client's statement. Routines and stored views may still have them, so that those of an earlier release go on working and their dumps restore.
A sort fails with 42804 if its first key has records whose first fields differ in type, since it cannot avoid comparing those.

## Tests

`tests/stories/types/records.story::later_syntax_and_unlike_records_are_rejected`.

## Attempts to break it

A second review ran all drivers' tests, 21 of PostgreSQL's regression scripts, 24 texts that only look like such numbers, and 80 sorts of records, beside PostgreSQL 15 and 782cca0b. Nothing that both ran was rejected.
Views, defaults, checks, indexes and routines with both forms were restored from a dump of 782cca0b, and answered as there.

## Cost

Such statements now fail, as in PostgreSQL 15. A text that may have such a number is scanned once more when it is parsed.
