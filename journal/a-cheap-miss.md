# A cheap miss

**Problem.** Storage fills first in the sale. A read that missed a store's index cost ten to twenty times a hit, and on 32 machines compaction took 200 µs of each commit.
**Decision.** Have fewer misses rather than only cheaper ones: a denser tree, with more of the memory, that an idle store fills at full speed. Compact level 0 by its size and not by its count of files. Give narrow rows small blocks and no dictionary.
**The number.** On 32 machines, the first sale after a load had 361 misses a second, no compaction to speak of, and a p99 of 50 ms at 30,000 commits a second. A miss itself is only a third cheaper. **The aim of 10 µs is missed.**

The local figures are from a shared virtual machine with a load of 20 to 90, on which the same run varied twofold. So variants ran side by side, and only figures in one row or one table compare. Each is one run unless it says otherwise.

## The profile, and the limit

Three stores of 512 MB, with 20 million generated seats and 5 million accounts, sold 4,000 a second. A commit cost them 502 µs, with 9.75 misses. No function had 5%:

| | share |
|---|--:|
| Zstandard, half of it in building its tables | 12% |
| The block cache: its hash table, its list and its locks | 11% |
| Searching indexes, filters and blocks | 12% |
| Copying and comparing | 8% |

The rest of RocksDB is a long tail. Nearly all of it waits for memory. A miss follows some forty pointers, one after another: for each file a filter's top, its part, an index's top, its part, a dictionary and a block, each through the cache.
A reader with its own flat index would need one search, one `pread` and one small block, which we put at 3 µs. A hit in the tree is 1 to 2.

## Compaction

**The cause was a setting that was never made.** [A store that fits in its cache](one-index-in-memory.md) was to gather 16 files in level 0. The code took 16 to be what RocksDB had been opened with, and so never told it. RocksDB had its default of 4.
A flush has keys from all over the store, so every fourth one rewrote all the loaded seats, also between two sales.

Sixteen would still write each row up to twenty times, which is where RocksDB begins to merge within level 0 by itself. No option lowers that. So the engine now asks for those merges, until level 0 is a third of the level below. By arithmetic, a row is then written five or six times.

| option | why not |
|---|---|
| Another level above the loaded one | In the steady state it is full, and every compaction of level 0 rewrites it |
| Universal compaction | It cannot be switched on as a store runs, can double the disk, and loans need a last level |
| Files that end with their table | A flush spans all tables anyway |

On 32 machines with 48 stores, compaction had taken 5.7 to 6.5 cores at 30,000 commits a second. With 300 stores and both changes it was not in the profile of a sale at 58,000. Those sales were short, so **the steady state has not been measured,** and nor has either change by itself.

## Fewer misses

| change | its gain by itself |
|---|---|
| Rows that were read in together share their stamp, so an entry's header has 2 bytes in place of 20 | A row of 20 bytes with its key takes under 36 in the tree, where it took 53 |
| The block cache keeps a third of its memory while the store is small, and the tree gets the rest | Half as much again for the tree |
| A store without clients warms itself without rests | Not measured by itself. On a crowded machine, warming had made itself yield |
| A fill no longer queues each of its blocks to be swept | 5% of storage's time while it warms |
| A store whose files are over twice its cache makes no wide fills, and few others | Not measured. They were 22% of the cold tier's first sale |

Together, with 2 GB for each store and 15 s after a start, misses fell from 5.4 for each commit to 1.7, and the stores' memory from 4.2 GB to 3.1. They had not finished warming.

Keys are still whole in the tree. To strip what a block's keys share would save another quarter, but every reader would have to put them together again.

## Cheaper misses

[`misses`](../crates/commit/storage/examples/misses.rs) reads 12.8 million seats from the page cache. These are µs, in two runs of eight variants at once:

| | bytes a row | a row | no row | ten rows | ten rows, under three flushes |
|---|--:|--:|--:|--:|--:|
| Before | 5.7 | 43, 51 | 4.0, 4.0 | 41, 51 | 62, 52 |
| The dictionary is digested once, and not for each block | 5.7 | 36, 46 | 2.6, 3.3 | 34, 46 | 62, 64 |
| And the iterator is reused | 5.7 | 35, 47 | 2.4, 3.1 | 33, 42 | 67, 44 |
| And blocks of 2 KB | 6.3 | 27, 33 | 2.9, 3.5 | 25, 29 | 41, 43 |
| And pinned indexes and filters. Not kept | 6.3 | 29, 31 | 3.0, 2.8 | 29, 32 | 42, 41 |
| Or indexes and filters in one piece, outside the cache. Not kept: their memory has no bound | 6.4 | 19, 23 | 1.2, 1.4 | 22, 25 | 36, 37 |
| LZ4 in blocks of 2 KB, pinned. Not kept | 11.5 | 14, 15 | 2.1, 2.1 | 16, 12 | 28, 26 |

Within one process, the reused iterator made a scan 7% slower, and 5 and 14% quicker, and under three flushes 14% slower, and 8 and 20% quicker. So its gain is about a twentieth. `HyperClockCache` changed nothing that we could see.

**Wrong guess: that the benchmark's rows were like real ones.** With generated seats, small blocks and a digested dictionary gained nothing: 1,004 µs a commit against 990. Each of 512 files has its own dictionary, so its tables are never in the processor's cache, and a small block leans on them.
These are four clusters at once, with stores of 64 MB and 10 million seats:

| loaded files | MB | samples in decompression | in the rest of RocksDB | storage, µs a commit |
|---|--:|--:|--:|--:|
| Before | 85 | 1,430 | 2,816 | 1,507 |
| 80 rows in a block, and a digested dictionary | 92 | 1,448 | 2,447 | 1,271 |
| **80 rows, and no dictionary** | 94 | 442 | 2,287 | 1,028 |
| The same at Zstandard's level −1 | 99 | 294 | 2,366 | 1,000 |
| LZ4 | 148 | | | |

So narrow rows take a tenth more disk. Past orders of 1 KB with their covering index took 288 MB for 287. They keep their dictionaries, and we have not measured what digesting gains there. No format changed, so 0.5.0 reads all these files.

A slow read now asks `getrusage` whether it has used the disk, and no longer opens a file in `/proc`. That was too rare to show in our profiles.

## What is left: the turn

With all that but the last table's change, 300 stores on six machines took 382 µs for a commit at 58,000 a second. They had 167,000 turns a second, of 130 µs each, for 4.5 reads and 5.6 writes. The tree was 13% of those machines' time, page faults 4 to 6%, and waking 11%.
All six were at the switch's budget of 30,000 wake-ups a second, so that budget decides the number of turns. A lower one would hold buyers' lookups for longer.

Two small changes followed. **Neither was measured,** since this machine cannot stand in for a crowded one.

- The write log fills the chunks of the last flush again. They are about two thirds of the fresh pages that a store touches in a sale.
- The reads of machines where nobody writes wake a store half as often. They wait about a millisecond longer.

A delta still reads its row on all three replicas. With the rows in the tree, that is a hit.

## Failed runs

- `the_last_level_is_written_again_only_for_a_third_of_its_size` failed at first, which is how the setting was found.
- Seed 671698468 of `loads` took another path, and made no progress: see [the copy that loads outran](bugs/a-copy-is-outrun-by-the-holes-that-loads-make.md).
- `a_store_keeps_to_its_memory_during_a_load` allows 421 MB. It had peaks of 423 and 563 while the tree kept the block cache's memory beside a large epoch, which it now gives up.
