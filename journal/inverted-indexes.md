# Inverted indexes

**Problem.** A GIN index held no entries, so each search read the whole table: 1.5 s for a million events. Entries must commit with their rows, and a word that every event has
must be neither a conflict nor a hot range.

**Decision.** One entry for each term and row. Half of its bucket's bits are its row's, and half come from the term. A search reads all of its terms side by side, stops when the rare ones have ended,
and narrows the scan to their rows. A rare word among a million events takes 2.0 to 2.7 times a read by key.

## Where an entry goes

Only the last was built. The others were reasoned about.

| | a write | a search for one word | a common word |
|---|---|---|---|
| A list of rows for each term | conflicts with each writer of the word | 1 key | a hot key |
| In the term's bucket | visits a checker for each word | 1 range, or 256 for a prefix | a hot range |
| In the row's bucket | stays with its row | 256 ranges | spread |
| Half and half | stays among the 16 buckets around its row | 16 ranges, also for a prefix | in 16 places, far apart |

Every candidate is tested again by the filter. So terms may be hashes, and weights and positions are not stored. Since a search only narrows a scan that was planned anyway, order, locks and
snapshots work as they did.

## Figures

A million events with six lexemes each, a whole cluster on eight cores of a busy machine, one prepared client as a superuser, three rounds in turn. The load with its index took 14.7 s.

| | ms |
|---|---|
| by key | 0.98, 1.07, 0.90 |
| a word that three events have | 2.64, 2.16, 1.98 |
| the same, and a word that all have | 2.27, 2.03, 2.00 |
| counting a word that 20,000 have | 451, once |
| the whole table, without the index | 1,457, once |

## What failed

- Counting a word that all have took 15.8 s, eleven times the scan, since each row was fetched by its key. A search that passes 16,384 entries now samples the table's size, and gives up at a quarter of it. A build at opt-level 1 then took 2.7 s, and its scan 2.3 s.
- `FROM events, to_tsquery(…) q` scanned the table. Telling the planner that the call gives one row was not enough, as the test of plans showed: the order by cost knows nothing of these indexes. Such a join now goes by the rules.
- Just after a load or a rewrite of 200,000 rows, on three cores shared with compilers, the first read timed out waiting for storage in four of five cases. One of those was a read by key. The answers after it were right.

## Left

A query that knows the first column of a B-tree never searches, however many rows have that value. Regular expressions, JSON paths and `btree_gin`'s equality scan the table. A build beside writers takes 256 rows a commit:
3,000 rows took 9 and 11 s there, on the same three cores.
