# Rows that were fetched by key came all at once

## How it showed

Four queries each read thousands of rows of 32 kB, by an `IN` list or through an index. They took a gateway of 256 MB to about 700 MB. No answer was wrong.

## Cause

Only the pages of a scan [were bounded in bytes](a-wave-was-bounded-in-rows-only.md). All keys of a list, of a join's batch or of a wave of index entries were looked up together.

## Fix

A reader with more than 256 keys puts them off, in the order in which it would have handed out their rows. It fetches 256, and sizes each further piece to 8 MiB by the one before.
Once it has 4 MiB, it fetches no more until those rows are used. The readers of a join share their pieces. An index scan in order likewise follows at most 256 entries at first.
The four queries now peak at 157 MB, and lookup joins of the same rows at 122 MB.

**Still open:**

- A statement that writes, locks or calls a volatile function puts nothing off. It may move on to a later snapshot, at which an entry's row could be gone. With `FOR SHARE` the four queries take 488 MB.
  Nor does a scan put off the keys that it has beside ranges, as in `shelf = 1 AND k IN (…) OR shelf = 2`. Four such queries take 447 MB.
- The first piece has 256 rows however long they are, as has a scan's first wave. Four readers of rows of 600 kB take 410 MB. A piece is also too large if its rows are far wider than the last one's, or that found none.
  To mend this, storage would have to be able to answer that a row is too long.

## Tests

In `tests/bugs/limits`: `a_first_wave_of_wide_rows_stays_within_the_gateways_memory.py`. `rows_that_are_fetched_by_key_in_pieces_all_come_once.py` guards the answers.
`locking_thousands_of_wide_rows_by_key_stays_within_the_gateways_memory.py`, `keys_beside_a_range_stay_within_the_gateways_memory.py` and `a_first_piece_of_very_long_rows_stays_within_the_gateways_memory.py` are expected to fail.

## Attempts to break it

We tried lists with absent and repeated keys, both orders, limits, inner, outer, semi and anti joins, and cursors and loops that later writes overtake. All answer as on PostgreSQL.

A second review found no wrong answer and no hang:

- About 3,000 random queries agreed with PostgreSQL, at each isolation level and with both kinds of READ COMMITTED. They had lists and arrays of 255 to 3,000 keys, each kind of join, subqueries and `LATERAL`,
  limits, both orders, own uncommitted writes, and cursors that such writes overtook.
- About 2,400 reads, as queries, cursors, loops and calls from an `UPDATE`, each had the right count and sum while a rival moved keys and indexed values. For a third of them, storage processes were frozen in turn for 4 s.
- 36 portals that were fetched in parts kept to their rows, while their own transaction and a rival wrote.
- No write skew committed, whichever piece had the row that the rival changed.

## Cost

A query that fetches more than 256 rows by key at once takes one more round trip, and another for each 8 MiB.
