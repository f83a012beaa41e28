# Bulk loads

**The problem.** A transaction is one journal entry of at most 255 MiB, so a `COPY` of a million orders with two indexes failed, and so did any large rewrite.
**The decision.** Commit the rows in many small transactions, to storage whose id only the loading transaction knows, and let its own commit write just the catalog.
**The number.** One `COPY` of five million such orders takes 27 s, against 39 to 47 s for PostgreSQL, both with three copies. It costs 179 ms of processor time a MB, down from 444.

## Where the rows wait

| option | verdict |
|---|---|
| A larger entry | An epoch is applied whole, so everybody waits for it, and routers hold three times its size. See [large write sets](large-write-sets.md) |
| Send files straight to storage | The cheapest, but the rows would pass no journal, so subscribers and the rules of durability would each need a second path |
| Rows that carry their transaction's id, and a test of visibility in every read | It would serve large updates too, but every read would pay for it, for ever |
| A hidden storage id | **Kept.** `TRUNCATE` and rewrites already gave a table new storage, and nothing below the gateway changes |

The price is that it works only where the storage is new: an empty table, a new table, a rewrite, or an index made within a transaction.
The statement that fills storage also draws its id, so a savepoint needs no undo. Rolling back forgets the id.

The transaction reads its staged tables at the epoch of their last batch, and everything else at its snapshot. So `pg_restore` and
`pgbench -i` can go on to index and update what they have loaded.

Replacing a table fails its other writers, and loading one empty table from several connections used to work. So a table that others
can see is replaced only by a load that an ordinary transaction could not hold. Until then the rows are held back.

## A commit that is hours old

A checker remembers two million changes, and a new one remembers a second. The load itself flushes that memory, so an ordinary commit would
end most long loads with "snapshot too old", after all the work. So the transaction first *catches up* with the present:

| what it depends on | who vouches for the time between |
|---|---|
| Its staged rows | Nobody else knows their id |
| The catalog's rows and names | The difference between the catalog then and now, by the rules of [independent changes](independent-changes-of-schema.md) |
| That the table which it replaces is empty | It looks again |
| Its lease | It looks again |
| Parents of foreign keys, the source of a rewrite, any other writes | The checkers, as before, or [storage](bugs/long-work-failed-without-a-rival.md) if they have forgotten |

A plain load has nothing in the last line, and survives the loss of every checker.

## What a crash leaves

Asking the gateways which loads are alive cannot tell a dead gateway from a silent one, and a timeout alone could delete the rows of a
load that then commits. So a *lease* is a row that lists the hidden storage. Every batch requires that row to exist, just as a child
requires its parent, so renewals do not disturb it. The load's commit removes the row, and so does whoever finds it expired, who also retires the
storage. The checkers let only one of them win. Time decides when a load is given up, and never whether rows are lost.

The check of the promises found a shrinking cluster waiting 318 s for an abandoned load, which kept every slot's log, and so every drained storage node. Our first answer
was to cut the lease from five minutes to 45 s (814e2e9). That left both causes, and failed loads and temporary tables after a short cut. The lease has its five minutes back, and:

- It says what it is for. A slot keeps the log only for the rows of a lasting table in its own database, and only those make a new slot wait.
- Once it has missed a renewal, all gateways are asked whether they hold it. If all answer and none does, it is reclaimed at once. Only silence is given the full time.

An index or a constraint that is built beside writers has a lease too, written by the commit that adds it. Whoever reclaims that one removes the part if it is unfinished.

## Uniqueness without lookups

Only the load writes its storage, so it can remember what it wrote. A key above the highest so far in its bucket is new, which covers a
dump in the order of its key at any size. Other keys go through a Bloom filter of 32 MiB, and only its suspects are looked up. The filter
fills at some tens of millions of unordered keys, and the load then slows towards one lookup for each key.

## Measured

`benchmarks/bulk/run.py` loads a million rows, 224 MB, into a table with a primary key and two more indexes. These are single runs on a default
`ledgerline up`, with three copies, on a machine with a load of 70 to 80 on 32 cores. Elapsed times mean little there, and processor times are inflated too.

| processor seconds for the `COPY` | storage | gateway | checkers | routers | journals | sequencer | ms for each MB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Batches in the order of arrival (503ffe0) | 53.0 | 18.6 | 10.8 | 6.3 | 5.9 | 4.6 | 444 |
| Batches from a few buckets each | 32.5 | 20.9 | 6.7 | 5.6 | 5.3 | 3.8 | 336 |
| PostgreSQL 15, one copy | | | | | | | 40 |

The profile of the first showed searches of RocksDB's skip list on top: 3,900 keys were spread over 768 places. So the gateway now gathers 32 MiB and sweeps
through the buckets, and that search all but left the profile. A batch then also involves few checkers and ranges, however many there are.

A later run, at a load of 176, took 329 ms for each MB, and went on as follows, with no other client. During another load of a million rows we killed every
checker and then a journal, a router, a storage node and a sequencer. It committed, and the gateway's peak memory was 195 MiB.

| on those rows, processor seconds | Ledgerline | PostgreSQL |
|---|--:|--:|
| `CREATE INDEX`, in its online form | 25 | 0.9 |
| `CREATE UNIQUE INDEX`, likewise | 50 | 1.1 |
| `SET NOT NULL`, likewise | 6 | 0.2 |
| `CREATE TABLE AS` | 49 | 1.5 |
| `ADD PRIMARY KEY`, which for us is a rewrite | 56 | 0.8 |

## What failed

- We expected the lookups for uniqueness and the checkers' history to be most of the cost. Without any lookup the load cost as much as before, because storage was more than half of it.
- The simulator found that a slow catch-up lost to the renewal of its own lease, every time. Renewals now stop when the commit begins.
- Staged tables were first read at a fresh epoch after the last batch. The lease might have been reclaimed by then, and a transaction that was doomed anyway could have seen half of its rows.
- A parallel `pg_restore` lost a table's rows to 40001. The loading transaction seemed idle, since others did its work, and idle locks lapse after five seconds. A load now counts as activity.

## From 336 ms to 179

Each row is one run of five million rows on a quiet machine with 32 cores, so the first is not comparable with those above.

| processor seconds for the `COPY` | elapsed | storage | gateway | checkers | routers | journals | ms for each MB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Rows that checkers never see, and that mostly pass the cache | 28.7 | 218 | 32 | 3.4 | 14 | 20 | 260 |
| A cheaper rewind of the load's own snapshot, and less of the cache | 26.5 | 135 | 28 | 3.0 | 13 | 18 | 179 |

**Rows that checkers never see.** Nobody else knows a staged key, so there is nothing to judge. A batch's rows are a new kind of change, `Load`, and its one check
is that the lease stands. An index that is built beside writers uses it too: a batch requires the *range* of rows that it scanned to stay unchanged, which is one
entry for a checker. A batch that loses to a writer falls back on checked entries for a while.

**The load's own snapshot.** A profile of a `sum` just after a load was two thirds `Get` and `MemTable::Add`, which no scan calls. The loading transaction was over
20 s old, so storage was [saving its snapshot](saved-snapshots.md), and undoing every staged row in the fork, one by one. That also made `count(*)` seem to cost 1.6 µs a row,
where it costs 0.6. The rewind now wipes a table's bucket at once if the snapshot had nothing there.

**Full journals.** A simulator seed with tiny journals made two commits in each 1.4 s. A journal can drop its log only once storage has flushed, and storage flushed by the
clock. With real sizes that caps a load at 2 GiB for each journal in 20 s. Counting bytes at storage would miss the idle node whose old flush holds everybody back, so a journal that is half full now asks all of storage to flush.

**Ingesting sorted files** was designed and not built then. [It has been since](loads-through-files.md), in another way. An epoch's share of a load is far too small for a file, so storage would gather rows for some seconds. But every
epoch is a snapshot that can be read for five minutes, and those from before the ingestion would need the gathered rows kept in memory for as long.

## From 179 ms to about 167

A load's rows no longer look at the cache one by one, and RocksDB's write buffer has lost its Bloom filter, whose one cache miss for each key was 4% of all the time. An index is built in batches four times as large.
We had hoped for far more. On two million rows and six noisy cores, storage went from 3.5 times the gateway's processor time to 2.8, and an index from 5.2 s to about 3. On five million and a quiet machine, three loads
cost 264, 163 and 170 ms for each MB, and the index is no quicker than it was. We have not found what the first of those spent its time on. A hint for the skip list's inserts, larger batches for loads and more lanes showed no gain.
What losing the filter costs a read that misses the cache has not been measured.

## Huge updates

The aim was ordinary transactions of 4 GB.

| option | verdict |
|---|---|
| A larger entry, streamed to storage before it commits | The real cure. Checkers would hold 20 million intents, and storage needs rows that are stored and not yet visible. Not built |
| Make the statement a rewrite of its table | **Kept**, for `UPDATE`, `DELETE` and loads into a table that has rows. It reuses staging whole, and updates five million rows in 27 s |

It copies the rows that did not change too, and it loses to any other writer of the table. A change feed would show it as a truncation, which some consumers skip, so it is never done to a published table.
Many statements that together pass 255 MiB are [spilled](large-transactions.md) in the same way.

## Two failures on an overloaded machine

**"Snapshot too old", for a `COPY` into an empty table.** We had assumed that it was staged, and so could not need a checker. But 300,000 orders are under 200 MiB, so it was one ordinary entry. Pausing
the seated checker for half a second in every 3.5 reproduced it: none of three such `COPY`s got through, and none of three `INSERT … SELECT`s. There were three causes.

| cause | cure |
|---|---|
| An old insert is checked against storage, unless it has read a range. Every `INSERT … SELECT` has | Ranges are compared at both snapshots too |
| Checking a million keys there outlasted the commit's patience, so it gave up just as it was ready | That work is always followed by an attempt |
| An entry that takes longer to judge than a checker keeps its seat can never commit | After that failure the rows are staged, if the table is empty |

With those, three of three got through under the same pauses, in 49 to 65 s at a load of 130. We first let the commit ignore the ranges, which snapshot isolation allows. The simulator's oracle does not:
it wants all reads to hold at any snapshot that a commit is judged from. We kept the oracle as it was.

**"Timed out waiting for storage", for a query by a new index.** It looks up 300,000 rows in some 150 exchanges, and failed if any one took 2 s. We could not bring that about by starving processors: on two cores
at a load of 55, ten such queries took 5 to 18 s and none failed. So what stalled storage that day is not known. The error is what is promised for such a stall, but no dump of terabytes can depend on there being none. We first let
any query that had already run for 2 s wait as long as a write does (7199b39). That changed a promise for clients who had not asked, so it is now a setting, `ledgerline.patient_reads`.

Then it happened twice more, to a `count(*)` in the fault test and to a `pg_dump` of 10 GB. A scan asks for a page of every bucket at once, up to 64 MB, and the last of those 256 lookups has the same 2 s as the first.
Storage's scanning threads run at a low priority, so they are the first to starve. Starving them alone failed six such counts of six. Now a scan's waves shrink when they are slow, and storage answers a scan that has queued
for long with what it has. Four counts of four then got through, in 9 to 19 s. Both cures went in together. Neither helps a wave of lookups by key, which the first failure may have been.

## What remains

- The goal of 150 ms for each MB is missed. Three quarters is storage, which puts every row through RocksDB's memtable, a flush and a compaction.
- One thread of one gateway parses and encodes a load. Rows and plans cannot leave their thread.
- A load into a table with rows, or a huge update, fails if its table is written meanwhile. It asks the checkers after every 32 MiB, so it finds that out soon. Only a lone `ALTER TABLE` can go on [beside the writers](rewrites-beside-writers.md).
- An index that is built beside writers is not staged, since they must maintain it. So it still looks up every unique key, and its entries reach storage unsorted.
- A load of under 200 MiB into a table that others can see is still one large entry.
