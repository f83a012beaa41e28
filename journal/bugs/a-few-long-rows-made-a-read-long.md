# A few long rows made a read long

**This bug is open for waits of under a second within one scan,** and otherwise fixed.

## How it showed

A read of six rows of 1 MB met two stalls of storage, and was answered after nearly 3 s.

## Cause

Any page that storage had cut short [counted as over 1,000 rows](each-lookup-had-two-seconds.md), since it may have filtered or folded that many. But a page also ends for its bytes.

## Fix

A page says how many rows storage has examined, and those are counted. A page that is cut short no longer makes its statement long for good, but only until that scan has ended (`state/short_read.rs`).
If few rows have been read by then, the statement is short again, and has what was left of its 2 s. The time in which [answers are arriving](every-replica-sent-each-long-row.md) is never counted.

**While such a scan is under way, only a silence of a second or more counts.** Until the last page, a gateway sees the same of a scan of three long rows as of a dump of a million, which must outlast a few stalls.
And storage that is slow looks the same as storage that stands still. Three earlier fixes tried to tell those apart, and were undone:

| What was not counted as a stall | What then failed with 40001 |
|---|---|
| A second for each 2 MiB | A scan over a link of 40 Mbit/s |
| Four times the median pace of the read's large pages | A scan whose link slowed down. And a read was still late if most of its pages stalled |
| The time in which bytes were arriving, and a second for each 16 MiB | A scan of 28 rows while storage had the processor only every 0.2 s. And a stall could still hide among rows of 30 MB |

The last of these scans waits for over 8 s in fewer than 32 exchanges. So no rule that goes by rows and exchanges alone lets it pass.
Its test demands an answer where the promise demands an error, so no fix can satisfy both in full. The bound of a second is a compromise between them.

## Tests

In `tests/bugs/outcomes`, `a_read_of_a_few_long_rows_ends_within_two_seconds.py`, and one test for each attempt that was undone:
`a_read_of_long_rows_outlasts_a_slow_link.py`, `a_read_of_long_rows_outlasts_a_link_that_slows_down.py` and `a_read_of_long_rows_outlasts_crowded_storage.py`.
`one_scan_of_a_few_long_rows_ends_within_two_seconds.py` has two stalls in one scan. `short_stalls_in_one_scan_of_long_rows_end_within_two_seconds.py` shows what is left, and is expected to fail.
In `crates/sql/session/tests/timeouts.rs`, `only_a_short_read_has_one_limit_for_all_of_its_lookups` has long rows that are returned, long rows that are folded, and lookups within a scan.

## Attempts to break it

One reader broke the second of the earlier fixes, and another the third.

A second review of the present fix ran joins, a self-join, five scans in one statement, lookups after a scan, a cursor and `pg_dump` over rows of 320 KB.
All were answered: with no fault, with one replica frozen, with storage running for 10 ms in each 260, and at 40 Mbit/s, where three of them had failed before.
The fix had also excused what it leaves, by a sentence in the promises. That was taken out again, since one scan of three rows is a short read, and still waits for 2.9 s.

At a load average of over 80, the test of crowded storage fails now and then, with this fix and without it. Storage then may not get the processor at all in the 4 ms that the test gives it.

When stalls of a second began to count, that test could be run only on two shared cores, at load averages of 45 to 165. It failed in all eight runs with that rule, and in all seven without it, but sooner with it: after 10 to 22 s, against 19 to 31 s.
A copy that gives storage 20 ms held three times of three. **The test itself has yet to be run with that rule on idle cores.**

## Cost

A statement of several small scans of long rows now fails with 40001 if the stalls between them add up to 2 s, as one of short rows does. So does any scan of long rows, a dump too, that meets two stalls of a second in its first 32 exchanges. A page has one more field.
