# A wave was bounded in rows only

## How it showed

Twelve scans of 30,000 rows of 32 kB took a gateway of 256 MB to over 850 MB. No answer was wrong.

## Cause

A scan reads in waves, which ask for a page of each of 256 buckets. Only storage's own 256 KiB bounded a page in bytes, so a wave took over 64 MB.
It arrives between the statement's turns, where nothing can refuse it.

## Fix

A scan tells storage how many bytes are enough for its page: its share of 8 MiB, or of 4 MiB in the first wave, and at least 16 KiB. A page still has room for one row of any size.
Later waves ask for as many rows as fit in 8 MiB, going by the latest ones. That also bounds how many index entries are followed at once, and how many rows wait for their turn in an ordered scan.
The twelve scans now all finish, and peak at 206 MB. Four scans of 6,000 such rows peak at 117 MB, at 131 MB in the key's order, and at 153 MB in an index's.

**Still open:** a first wave knows nothing of the rows' width, and only pages can be cut short.

- Rows that are fetched by key have [their own page](rows-fetched-by-key-came-all-at-once.md).
- A scan's first wave takes a row from each bucket, however long. So may any wave whose rows are far wider than the last one's.

No fix for that has been tried. Storage would have to be able to answer that a row is too long.

## Tests

In `tests/bugs/limits`: `scans_of_wide_rows_stay_within_the_gateways_memory.py`. `a_first_piece_of_very_long_rows_stays_within_the_gateways_memory.py` is expected to fail.

## Attempts to break it

We ran the scans above, forwards and backwards, and counted their rows.

A second review compared about 170 statements with PostgreSQL, on two tables whose rows jump between nothing and 2 MB. They had both orders, `LIMIT` and `OFFSET`, rare matches, index ranges,
aggregates, joins, cursors, own uncommitted writes, `UPDATE`, `DELETE`, an index build and `SKIP LOCKED`. All agreed, and so did `pg_dump`. None of 24 write skews over such scans committed. No faults were tried.

- An ordered scan took narrow rows one to a round trip while wide ones waited for their turn: 20,000 took 1.4 s, and had taken 0.12 s.
  Now only their bytes cut such pages short, and four scans in order peak at 138 MB. The test is `tests/bugs/queries/waiting_wide_rows_do_not_slow_an_ordered_scan.py`. Another review found the same rows and about the same memory with that mend as without, in both orders and over 3,100 ranges.
- Going by the code, a page that ends with its bytes counts as cut short. So [the open bug of one scan's time limit](a-few-long-rows-made-a-read-long.md) can now begin at 16 KiB in a bucket, where it took 256 KiB.

## Cost

A scan's message has a new field, of up to five bytes (protocol 13). A long scan takes more round trips if what it fetches of a row, with the key, is over 128 bytes. So does a first wave of rows over 512.
