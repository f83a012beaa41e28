# Heavy neighbours

One client could stall all others with work that looked small, since we counted only the bytes of an entry and the keys of a check.
Now a delta counts as its whole row, many reads are summarised for the checkers, and storage rations long rows to each reader.
Beside deltas on 10,000 rows of 100 KB, a small update's worst time fell from 1,957 ms to 62, because those deltas are now refused.

## The measure

`benchmarks/neighbours/run.py` updates one row of another table every 10 ms, beside each kind of heavy work, and reports the slowest.
Each figure is one run on a fresh `ledgerline up`, old and new alternately. The machine was busy, with a load of 28 to 89 on 32 cores.
In brackets is an earlier run of much the same code, at a load of 14 to 73. The two differ by up to six times, so only large changes mean anything.

| heavy work | before: its outcome | the neighbour's worst, ms | after: its outcome | the neighbour's worst, ms |
|---|---|--:|---|--:|
| nothing | | 29 (46) | | 34 (19) |
| deltas on 10,000 rows of 100 KB | commits | 1,957 (1,961), and 2 errors | 54000 | 62 (90) |
| deltas on 2,000 such rows | commits | 387 (758) | commits | 451 (2,577) |
| 4,000 such rows, read by their keys | 40001 | 409 (226) | answers | 30 (53) |
| SERIALIZABLE, a million ranges read | 40001, and a checker loses its seat | 313 (319) | commits | 22 (111) |
| SERIALIZABLE, a million keys read | commits | 694 (1,701) | commits | 56 (57) |
| a row of 30 MB, written, updated and read | 40001 | 133 (165) | commits | 263 (642) |
| the same with 64 MB | 40001 | 98 (95) | commits | 544 (1,269) |
| a million inserts | commits | 806 (1,050) | commits | 1,001 (3,457) |

## A delta costs its row

A delta is 40 bytes in a journal, but each replica reads and rewrites the whole row, and an epoch is applied whole. So 400 KB of entry
was a gigabyte of work, four times what any other transaction may cause.

| option | verdict |
|---|---|
| Store deltas, and add them up on reading | Every read of a hot counter would pay, for the sake of rare wide rows. Not built |
| Apply an epoch over many turns, and answer for the keys that it leaves alone | The real cure, for large write sets too. Built [later](bugs/one-large-insert-stopped-everybody.md), for epochs of many bytes |
| Count a delta as the row that it changes | **Kept.** It then queues for a lane, and meets the limit of 255 MiB, just as an ordinary update of those rows does |

## Many reads

A checker asked for grace before a check of many keys, and did not count ranges. Counting them keeps its seat, but everybody still waits
while it works. So beyond 16,384 reads, those of one table in one bucket become one range, and a million become 256. The price is a conflict with
rows that lie between those that were read, as with PostgreSQL's promoted predicate locks. Reads of rows that are also written, and those that a
foreign key requires, stay exact, or bulk loads would conflict with each other.

A refresh had no grace at all, and was sent again whole every few hundred milliseconds. It is now asked in parts.

## Long rows

- **Thousands of lookups of wide rows** were all answered in one turn. That was more than a link will queue, and they were all asked for again,
  75,000 times in 2 s. Storage now sends one reader 2 MiB of long rows in a turn, and tells its other lookups to ask again. That
  answer travels behind the rows, so the reader sets the pace, and storage keeps no queue for it.
- **One huge row** took longer to arrive than a gateway waits before asking again, and each copy delayed the first. A replica now sends it once.
- **A checker that was receiving a huge epoch** seemed stuck, since its epoch stood still. It now reports the bytes too. We first gave it grace in
  proportion to them. That failed on a slow link, and would have left a dead checker its seat for up to 16 s.

## Still missed

Work that is within the limit still [holds up the stream](large-write-sets.md#still-missed) while a checker judges it and storage applies it: the last
three rows of the table, and the third. No row of those got better, and we cannot say from these runs that none got a little worse.
