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

A second engineer, who did not write the fix, found that a stall made a scan "bulk", and so long, however few its rows. Two scans of 300 rows then waited for over 3 s.
Now only rows count, or a page at which storage has stopped folding or filtering. The test has both cases.

A third paused all storage processes twice during eleven kinds of read. Nine short ones failed in time: by key, through an index, scans that filter, count, rank or go backwards, and lookups
within functions. A scan of 3,000 rows went on, as it should. But a page that ends for its bytes also makes a read long, so one of a few rows of 1 MB is still late.
That has [a page of its own](a-few-long-rows-made-a-read-long.md).

## Cost

A short read that meets two stalls now fails with 40001, where it used to be late.
