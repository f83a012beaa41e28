# A store that is larger than its memory

**The problem.** Storage was made for rows in memory. A copy went row by row through the node's one thread, a read from the disk blocked that thread, and cold rows were compressed no harder than hot ones.
**The decision.** Long copies arrive as sorted files, other threads wait for the disk, and the last level uses Zstandard with a dictionary once the store has outgrown its memory.
**The number.** Five million orders are rebuilt in 5 to 8 s instead of 22, and the node's own thread works for 1.9 s instead of 5.3.

All figures here are single runs, on a machine that was busy with much else.

## Copies as files

A copy still [rides on the stream](copies-ride-the-stream.md). But after a range's first 4 MiB, many pages are asked for at one epoch, and a background thread writes them into a table file. RocksDB takes that in
whole, and the changes that went by meanwhile are applied on top. The first pages go the old way, which warms the cache for a hot sliver and spares a small range a file of its own.

| 1,173 MB of rows of 230 bytes with one index, unthrottled | seconds, with the cluster's start | the node's thread, s | writing files | flushes and compactions |
|---|--:|--:|--:|--:|
| Row by row | 22 | 5.3 | | 27.4 |
| **As files** | 5 | 1.9 | 4.5 | 8.0 |
| As files, with every file of the store ending at a bucket's edge | 8 | 1.9 | 4.6 | 8.3 |

A file goes straight to the last level only if no file there has keys on both sides of it. We expected that to need the last row's partitioning. It did raise the files that went there from 1 of 16 to 11, but saved nothing at this
size, so it was never committed. At 30 GB it may matter.

An ingested file is durable at once, and the commit that tells of it is not. So a crash can leave rows that the node does not hold, and a later copy would bring deleted ones back to life. The node deletes such rows when it starts.

## Reads from the disk

Once a store is four times RocksDB's memory, each short read that misses the row cache is first tried against RocksDB's cache alone. If that fails, one of 16 threads makes it. Before, a turn's misses were fetched side by side,
but the turn waited for the slowest. The gain has not been measured apart: this machine's disk and processors were never quiet enough.

The first version let the node's thread make the reads beyond 1,024 itself, as back-pressure. Under a lasting overload each turn then gathered more reads than the last, and one node answered nobody for minutes and was replaced.
They now wait in a bounded queue, and are sent elsewhere after half a second.

## Compression

The benchmark's wide orders, compressed block by block with the libraries alone:

| blocks of 4 KiB | size | MB/s to compress | µs to read a block |
|---|--:|--:|--:|
| LZ4 | 0.38 | 752 | 4.5 |
| Zstandard, level 1 | 0.28 | 248 | 10.3 |
| Level 3 | 0.28 | 227 | 10.2 |
| Level 1, with 16 KiB of samples as a dictionary | 0.24 | 228 | 10.2 |
| **Level 1, with a trained dictionary of 16 KiB** | 0.22 | 333 | 7.7 |
| Level 1 with no dictionary, in blocks of 16 KiB | 0.23 | 524 | 23.7 |

Narrow orders gain far less, since much of each is a random barcode: about 185 bytes a row on disk, against 240. Compacting those into the last level takes three to five times the processor of LZ4, so a small store keeps LZ4.

Two things surprised us. Options for the last level apply to whatever compression it has, so a level of 1 that was meant for Zstandard turned LZ4 into LZ4HC. And RocksDB rewrites every file of the last level once more, when
the snapshots from before it have gone, which for us is five minutes later. We left that, since it is what frees old versions and dropped tables.

## Still open

A read that the row cache samples, and a delta to a row that is not in memory, still wait for the disk on the node's thread. So does a peer that answers from its change log.
