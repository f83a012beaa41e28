# A few long rows made a read long

**This bug is open.** Three fixes were undone, since each failed reads that had worked, and that is worse than a late answer.

## How it showed

A read of six rows of 1 MB met two stalls of storage, and was answered after nearly 3 s.

## Cause

Any page that storage has cut short [counts as over 1,000 rows](each-lookup-had-two-seconds.md), since it may have filtered or folded that many. But a page also ends for its bytes.

## Fix

None. Each attempt had a page say how many rows and bytes were looked at to make it, so that a scan of a few long rows had 2 s in all.
The time that its bytes need must then be told from a stall:

| What was not counted as a stall | What then failed with 40001 |
|---|---|
| A second for each 2 MiB | A scan over a link of 40 Mbit/s |
| Four times the median pace of the read's large pages | A scan whose link slowed down. And a read was still late if most of its pages stalled |
| The time in which bytes were arriving, and a second for each 16 MiB | A scan of 28 rows while storage had the processor only every 0.2 s. And a stall could still hide among rows of 30 MB |

To a gateway, storage that is slow looks the same as storage that stands still.

## Tests

In `tests/bugs/outcomes`, `a_read_of_a_few_long_rows_ends_within_two_seconds.py` shows the bug. A fix must also pass one test for each attempt:
`a_read_of_long_rows_outlasts_a_slow_link.py`, `a_read_of_long_rows_outlasts_a_link_that_slows_down.py` and `a_read_of_long_rows_outlasts_crowded_storage.py`.

## Attempts to break it

One reader broke the second fix, and another the third.

The test of the slow link fails now and then, with these fixes and without them. All three replicas send each long row, so a scan of 19 MB moves 57 MB, and an exchange takes 1 s instead of 0.3 s.
Beside inserted rows that are still on their way to storage, or after a lost packet, one can take over 2 s: eaac8eb4 failed so in 2 of 12 runs. That is open too: `a_long_row_crosses_a_slow_link_once.py`.

## Cost

None.
