# RETURNING drew a number, and others' sequences were listed

## How it showed

`INSERT … RETURNING 1 / 0` used up a number of its sequence. `pg_sequences` listed other sessions' temporary sequences.

## Cause

An insert tried the constants among its values first, but not those of `RETURNING`. The view hid only the values of such sequences.

## Fix

It tries both, and the view hides their rows.

## Tests

`tests/stories/sequences/sequences.story::a_failing_constant_draws_no_number_and_temporary_sequences_are_private`.

## Attempts to break it

A second review put failing constants under `CASE` and `COALESCE` in `RETURNING`, beside `currval` and a subquery. All ran, as in PostgreSQL.

## Cost

None.
