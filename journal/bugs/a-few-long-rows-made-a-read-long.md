# A few long rows made a read long

## How it showed

A read of six rows of 1 MB met two stalls of storage, and was answered after nearly 3 s.

## Cause

Any page that storage had cut short [counted as over 1,000 rows](each-lookup-had-two-seconds.md), since it might have filtered or folded that many. But a page also ends for its bytes.

## Fix

A page says how many rows and bytes were looked at to make it, and those rows are what counts (`state/short_read.rs`).
Such a read must not now fail merely because its rows are large. So two things are not counted as a stall: the time in which bytes from storage are arriving, which the links measure
(`count_transfer` in `runtime/src/link.rs`), and a second for each 16 MiB that storage has looked at.

## Tests

In `tests/bugs/outcomes`: `a_read_of_a_few_long_rows_ends_within_two_seconds.py`, `a_read_whose_every_long_row_stalls_ends_within_two_seconds.py`,
`a_read_of_long_rows_outlasts_a_slow_link.py` and `a_read_of_long_rows_outlasts_a_link_that_slows_down.py`.

## Attempts to break it

The first fix allowed a fixed 2 MiB a second, and failed a scan over a link of 40 Mbit/s. The second judged each page by the median pace of the others.
A second reader broke that both ways: a read failed when its link slowed down, and was late when most of its pages stalled. Hence the measurement.

At 40 Mbit/s, one exchange for long rows can itself take over 2 s, and its read then fails with 40001. That was so before.

**Open:** with rows of many megabytes, a stall can hide in the allowance for storage's work (`a_read_of_huge_rows_ends_within_two_seconds.py`).

## Cost

A page has two more numbers, which changes the protocol. A scan of a few long rows fails with 40001 if it meets two stalls. It used to be late. So does one for which storage reads far less than 16 MiB a second.
