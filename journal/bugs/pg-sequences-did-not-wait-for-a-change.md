# pg_sequences did not wait for a change

## How it showed

Beside an open `ALTER SEQUENCE`, `last_value` showed the sequence as it was before. PostgreSQL waits.

## Cause

All of the view was computed before any condition, so a wait would have held up queries about other sequences too.

## Fix

`last_value` is now computed only where a query uses it (`execute/sequence/listing.rs`), and then waits as `nextval` does. It writes nothing, and so cannot fail the change.

It waits only for a sequence of the reader's own role or of a superuser. Otherwise any role that may create one could stop everybody's monitoring, as it can in PostgreSQL. The others show what has been committed.

## Tests

`sequences_are_drawn_and_listed_as_in_postgresql.py` and `pg_sequences_waits_only_for_a_value_that_is_used_and_never_for_a_stranger.py` in `tests/bugs/queries`.

## Attempts to break it

None yet.

## Cost

A query of that column can now wait. One that does not use it no longer reads any position.
