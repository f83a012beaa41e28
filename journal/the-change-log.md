# A replica that was away fetches only what changed

**The problem.** A storage process that was frozen for 90 s fell behind the journals, erased its store and copied all of it again.
**The decision.** Each replica logs on disk which keys every epoch changed, and a laggard keeps its rows and fetches the ones that the log names.
**The number.** After missing 6,600 writes to 600,000 rows it fetched 1.3 MB in 0.2 s of processor time. The full copy is 129 MB and 2.8 s.

## Options

Only the last was built. The others were ruled out by arithmetic, for the target's share of a node: 130 million rows, and 10,000 writes a second.

| option | work after ten minutes away | why not |
|---|---|---|
| Keep the journals for longer | Routers merge every journal again, for one subscriber | Their disks fill with everybody's rows for one laggard, and replay is throttled to protect commits |
| Compare checksums, as rsync does | Both sides read 130 million rows | It needs no state, but costs as much reading as a copy, whatever was missed |
| Stamp each row with its epoch | The peer reads 130 million rows | The same on one side, and deleted rows need tombstones of our own |
| An index of changed keys, in key order | 6 million rows | A second random write for every write, always |
| **A log of changed keys, in epoch order** | 6 million rows | |

The log is one sequential record for each epoch, in the same atomic batch as the rows. For those 600,000 orders it took 2.9 MB beside 83.6 MB of
rows, which is 5 bytes a write. It is kept for 6 hours or 1 GiB. Its cost in processor time was not measured apart: the machine was too busy.

## How it works

The laggard skips to the present, and notes a *gap*: these keys, from this position in the log to that epoch. It answers no read of them, but it
applies the live stream to its old rows. A row that did not change in the gap is right all along. One that did is wrong, and may not even fit a
delta, until the walk of a peer's log reaches it and the peer's present row takes its place. When the walk passes the gap's end, all are right.

So there is no second phase and no list of dirty keys. The whole state is one position, which means the same at every peer and is saved with the
rows. A crash, a change of peer and a second absence all just go on from it. A peer answers only for the keys that it has followed since before
that position. If two answers say that some keys are forgotten, those are copied in full.

A hot row is fetched again for each page of the log that names it. For a small store that is rewritten many times over, a full copy would be
quicker, and nothing chooses it yet.

## The same log empties tables

`DROP` and `TRUNCATE` used to delete rows in batches, each through a checker, a journal and three replicas. A range deletion is awkward here,
because routers deliver a change by its key, and a table's rows in one bucket may be divided among ranges that are split while the commit travels.

So it is an ordinary deletion of one special key in each bucket, and every storage node subscribes to those keys for each bucket that it has any part
of. Checkers, journals and routers know nothing of it. The key is logged like any other, which is how a laggard and a [saved snapshot](saved-snapshots.md) learn of it.

## The full copy

It had one page in flight, so the copier, the network and the peer took turns. Now eight ranges have a page each, one is installed in a turn, and the
throttle allows 390,000 small rows a second instead of 130,000. A copy no longer pushes rows out of a full cache.

The only run was of one range, so it does not show the gain: 600,000 rows in 5.3 s from the kill to a healthy cluster, with 4.7 µs of processor time
a row, at a load average above 200 and with our own code barely optimized. At that pace 130 million rows would take 19 minutes, against a goal of ten.

## Around it

**Two slow replicas** used to hold back every commit. A cut now names the keys whose second best replica lags, and a gateway holds back only the
attempts that write one. A bitmap of buckets would be smaller, but at 3 TB a bucket is two dozen ranges.

**Maintenance** is a machine's name and an epoch in the topology. Until then placement does not count its silence.

**Harder compression** was tried on those orders, and left out. A third of each row is random identifiers, in which LZ4 finds no repeats. Compacting them once:

| last level | MB | processor seconds |
|---|--:|--:|
| LZ4, blocks of 4 KiB, as now | 81.7 | 0.5 |
| LZ4HC at level 3 | 79.9 | 1.0 |
| LZ4HC at level 9 | 79.7 | 1.9 |
| LZ4, blocks of 16 KiB | 75.7 | 0.5 |
| LZ4HC at level 3, blocks of 16 KiB | 72.3 | 1.3 |

Larger blocks would make every cold point read dearer. Digits and hexadecimal need an entropy coder, so Zstandard is the one to try. [It is now used](beyond-memory.md#compression).
