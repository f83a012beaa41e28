# A slow sequence skipped numbers

## How it showed

A table got the ids 1, 3, 4 if the schema of any database changed between its inserts. And an `INSERT` that failed on a constant, such as a string that is too long, used up a number.

## Cause

The statement began at a tentative snapshot, drew its number, found the catalog stale and was run again. As for the constant, PostgreSQL computes it as it plans, and we came to it after the default.

## Fix

A `nextval` that has to visit the stored position first confirms its snapshot. An `INSERT … VALUES` first tries the constants that come after its first volatile value.

## Tests

`sequences/sequences::a_slow_sequence_counts_on_beside_changes_of_schema` and `sequences/sequences::an_insert_whose_constant_fails_draws_no_number` in `tests/stories`.

## Attempts to break it

A second review tried six forms of insert beside changes of schema, and found no gap. Constants under `CASE`, `COALESCE` or a false condition failed no statement that PostgreSQL runs. One that fails in `RETURNING` still used up a number, which is [fixed since](returning-drew-a-number-and-others-sequences-were-listed.md).

## Cost

A `nextval` that waits for a commit may first wait a round trip for its snapshot. One that draws from a block does not.
An `INSERT … VALUES` with a volatile value computes its later casts of constants and parameters twice. Neither has been measured.
