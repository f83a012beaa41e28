# Each lookup of a read had two seconds

## How it showed

A read of one row through an index was answered after more than 3 s.

## Cause

A lookup's own wait was never counted against its statement.

## Fix

It is, until the statement has read 1,000 rows or gone to storage 32 times (`state/short_read.rs`). From then on each lookup has the limit
to itself. Writers and patient reads keep their longer one.

## Tests

In `crates/sql/session/tests/patience.rs`: `only_a_short_read_has_one_limit_for_all_of_its_lookups`.
In `tests/bugs/outcomes`: `a_read_through_an_index_ends_within_two_seconds`.

## Attempts to break it

None yet.

## Cost

A short read that meets two stalls now fails with 40001, where it used to be late.
