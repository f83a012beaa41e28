# A long value in a query was copied for each bucket

## How it showed

`WHERE k > $1` with 2 MB took a gateway far past its memory limit. A transaction that had compared a column with 4 MB could never commit. And a few seconds of reads with a long value made it the bound of a range, after which every insert swelled storage.

## Cause

Stored keys have at most 8,191 bytes, but nothing bounded those that were looked for, nor a filter's text. A scan copies both for each of 256 buckets, and storage sampled them whole for placement.

## Fix

A key that is looked for is cut to one byte more than any stored key, which changes no answer. A long text makes no filter, and is compared at the gateway. Storage cuts its samples to 256 bytes, as the checkers do.

## Tests

`values_longer_than_any_key_sort_among_the_longest_keys` in `crates/sql/session/tests/sizes.rs`. In `tests/bugs/limits`, `a_long_range_bound_stays_within_the_gateways_memory.py`, `a_comparison_with_a_long_value_does_not_stop_its_commit.py` and `a_long_value_in_a_query_does_not_become_a_ranges_bound.py`.

## Attempts to break it

A second engineer, who did not write the fix, put 2 MB in a `LIKE`, a list, a join, a foreign key, a row comparison, an index's second column and a collated key.
The answers were right, and no process grew.

## Cost

A scan for a long text fetches the rows that do not match, and conflicts with their writers as an unfiltered one does.
