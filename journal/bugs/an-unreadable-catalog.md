# A role with no grant made the catalog unreadable

## How it showed

Two sessions at two gateways each made temporary tables with 9,000 different collations. From then on no process could read the catalog, so nobody could log in, not even after a restart.

## Cause

A collation was an entry in a table that each process kept, with room for 16,384. Decoding a column looked its collation up there, and one row that failed to decode failed the whole catalog.

## Fix

A collation is now a plain value of a few bytes, which follows from its name alone. Only the collators are cached, a few for each thread, and any can be made again.

A row that could not be read all the same at first hid only its own object and those that rested on it. Now [it fails the catalog](../the-catalog-by-name.md), and a statement that would store one fails instead.
Rights that name a missing role are ignored.

## Tests

`a_collations_name_means_the_same_however_many_have_been_used` in `crates/sql/session/tests/databases.rs`, `an_object_that_cannot_be_read_is_an_error_and_loses_nothing` in `oids.rs` beside it, and `tests/bugs/limits/no_role_can_make_the_catalog_unreadable.py`.

## Attempts to break it

A second engineer, who did not write the fix, compared order and cases with release 0.3's under 981 names, of every spelling and with every keyword. They agree, but for
13 such as `vi-u-co-dict-x-icu`. ICU4X has no rules for those, and the fix had turned their refusal into a panic at the first comparison. They do not exist now:
`every_collation_that_has_a_name_can_sort`.

## Cost

An unusual spelling of a collation, such as `de_de-x-icu`, is shown in its usual one. Sort keys are unchanged.
