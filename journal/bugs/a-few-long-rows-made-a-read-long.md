# A few long rows made a read long

## How it showed

A read of six rows of 1 MB met two stalls of storage, and was answered after nearly 3 s.

## Cause

Any page that storage had cut short [counted as over 1,000 rows](each-lookup-had-two-seconds.md), since it might have filtered or folded that many. But a page also ends for its bytes.

## Fix

A page says how many rows and bytes were looked at to make it, and those rows are what counts (`state/short_read.rs`).
Such a read must not now fail merely because its rows are large. So a large page counts as stalled only for what it takes beyond four times the median pace of the statement's large pages.
A fixed allowance of 2 MiB a second was tried first. It failed a scan over a link of 40 Mbit/s, which had worked before.

## Tests

`a_read_of_a_few_long_rows_ends_within_two_seconds.py` and `a_read_of_long_rows_outlasts_a_slow_link.py` in `tests/bugs/outcomes`.

## Attempts to break it

None yet.

## Cost

A page has two more numbers, which changes the protocol. A scan of a few long rows fails with 40001 if it meets two stalls. It used to be late.
A read most of whose large pages were slow is taken to be on a slow link, and goes on.
