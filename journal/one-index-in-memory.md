# One index in memory

**Problem.** Storage took 277 µs of a commit's 1,536, against a floor of 62. Every row went into a cache and into RocksDB's memtable, and a snapshot for each epoch forbade batching.
**Decision.** One multi-version tree is both cache and write buffer. It reaches RocksDB as sorted files, and the versions between two flushes go to a scratch file.
**The number.** Storage takes 0.5 to 0.8 of the processor time that it did. The aim was 0.36, and is missed.

All figures are from a machine with a load of 50 to 400, whose speed changed by half from minute to minute. So storage's time is given as a share of the unchanged gateway's in the same run. Each is a single run.

## How we knew

A commit of `peak` makes 17 writes of rows, replicas included, and 16 reads. Of storage's 310 µs, 61 were the search of the memtable's skip list, 50 that of the cache's `BTreeMap`, 23 `memcmp`, and 17 the walk through a cached block.
Nearly all of that is waiting for memory, one miss after another.

## What each change gained

| `peak`, with the gateway's cache off | storage / gateway, µs | share |
|---|---|--:|
| On six cores, at 1,700 to 3,000 commits a second | | |
| Before | 293 / 892, 303 / 1,027 | 0.33, 0.30 |
| The index | 207 / 1,013, 210 / 852 | 0.20, 0.25 |
| And a turn's searches overlap their cache misses | 215 / 1,374, 282 / 1,488 | 0.16, 0.19 |
| On one core's worth, at 250 to 500 a second, both at once | | |
| Before | 462 / 1,760, 422 / 1,621, 393 / 1,531 | 0.26 |
| All that, with branches split between tables | 255 / 1,317, 185 / 944, 230 / 1,207 | 0.19 |

Compaction is left out. The second run of each upper pair has a flush of some twenty seconds' writes in its six. In the lower runs the index set off one compaction of the whole small store, which took 3.3 s.
A store that fits in its cache now gathers 16 files first, and not 4. A later run still had that one compaction after its load, and so did the old code beside it.

What is left is flat. The overlapped misses are about a sixth, the kernel an eighth and the flush a tenth. Decoding and framing single reads is 3 µs, so storage has little to gain from a message of many lookups.

A cut is not free yet. With 24 stores and 20 commits a second, a turn costs 160 µs, down from 215, part of which may be the new pacing's. Its profile is flat: a wake-up, and code that has gone cold.

## The choices

**Where old versions live.** Any epoch of the last five minutes can be read, and RocksDB now sees only one in thousands.

| option | verdict |
|---|---|
| In memory, for five minutes | 150 MB a node at the target's rate, and gigabytes during a load |
| Only those that somebody holds | It would change the promise to a reader that pauses |
| Epochs in RocksDB's keys | [Measured before](versions-as-snapshots.md): reads half as slow again, and another stored format |
| **Each flush writes all its versions to a scratch file** | Kept. With RocksDB's snapshot from before the flush, that gives any epoch in between. It costs one more write of each row, unsynced and uncompressed |

**How other threads read.** A lock on the tree would be simplest. But scanners run at a low priority, and one that lost its core while holding the lock would stop the node. So the node's thread copies out the unflushed writes of a page, and shares only what never changes.

**One way to apply an epoch.** A write carries its epoch's stamp, and a flush takes only stamps up to the last whole epoch. So a large epoch is an ordinary one that takes more turns, and looking ahead is just writing early.
The second map of rows, its merging scan and the commit on another thread are gone.

**Files or the memtable.** A file is atomic with the position in the stream, and skips the skip list. But two column families cannot take files in one step, so a batch with a long row still goes through the memtable.
RocksDB's writer drops its file from the page cache, which we had not expected, so the flush reads it back.

## Loads

The index alone did almost nothing for a load, because two thirds of that is compaction. So we drove RocksDB alone, with 300 batches of 2 MB in rows of 1 KB, and snapshots kept for 70 batches. Processor seconds, of which about 2.5 make the rows:

| | rising keys in 3 buckets, as one node of 300 has | random keys in 200 buckets |
|---|--:|--:|
| The old settings, without the memtable | 28.7 | 41.4 |
| The last level is not rewritten when its snapshots have gone | 22.3 | |
| And level 0 gathers 16 files | 16.2 | **28.9** |
| And the levels differ 40-fold | 15.5 | |
| Or every file ends with its table. Not kept: many tables would make too many files | 13.7 | |
| Or each run in key order gets a file, which goes straight to the last level | **11.7**, and 168 MB written for 852 | |

With random keys and 200 batches, compaction took 12.3 s. With levels that differ threefold it took 9.2, and with universal compaction 6.7. We kept neither: the first gives reads more levels, and the second can double the disk.

A run needs 2 MiB to get its own file. That takes a whole cluster's load of some tens of MB a second, and nodes with few buckets each. **It has not been tried on a real cluster.**
A narrow cluster gains far less: a million orders on three stores of 64 MB took 105 s of storage's time against 118, and 49 s of the clock against 81. So the aim of a third is not shown.
A fifth of that compaction was the training of dictionaries, which now takes a quarter of the sample. With that, and on stores of 32 MB, it took **136 s against 228**, of which compaction was 80 against 171.

Compaction now runs at a niceness of 10, and flushes at 5. What that does for the p99 was [measured later](the-cost-of-width.md#ten-times-the-memory-and-compaction).

## Reads from the disk

Handing a read to another thread costs two wake-ups, and most reads that miss RocksDB's cache are in the page cache. So the node's thread now makes them itself, until the kernel says that one has waited for the disk. Then it abstains for a multiple of that wait.

On those stores of 32 MB, with about ten times that in rows, a commit cost storage **1,184 to 1,344 µs, against 2,146 to 2,281**. The files were in the page cache. Peak memory was 144 to 153 MB, against 138 to 147.

Then, with the default memory, we killed all stores, dropped their files from the page cache, and sent 1,024 connections at them. Storage's µs for each commit, and commits a second, in successive sales of 4 s:

| | | | | |
|---|---|---|---|---|
| Before | 913 (310) | 995 (292) | 797 (348) | 852 (398) |
| Abstaining for 200 times the wait | 2,095 (198) | 1,738 (234) | | |
| **For 8 times, and fills of 2,048 rows until the cache is half full** | 1,605 (287) | 1,408 (322) | 1,070 (382) | 909 (479) |

Neither design collapsed on this quick disk. The new one spends more at first, in the background, to get warm sooner. A slow disk has not been tried.

## Long rows

Other threads now read a long row, put a huge one together, and make or read its entry of the row log. A reader's long rows are read one after another, so that its ration still bounds what it is sent.
In two runs each, beside the read of a row of 40 MB, another reader's worst wait fell from 206 and 476 ms to 25 and 210. Beside its insertion it fell only from 984 and 1,704 ms to **778 and 930**, although the three nodes' threads worked 0.5 s for 1.2.
We have not found whose that wait is. The node's thread still joins the parts of a large epoch, and copies an answer to its socket.

## Failed runs

- Seven stories failed on the first version. Three read a store that had not changed for longer than the retention, which the old design allowed by accident, and the new one now does on purpose. One depended on the order of two random draws, which was restored.
  Three expected the engine to have rows that were not flushed, and now wait for the flush. So do the stories that damage a stopped node's files, since a node no longer flushes as it is dropped.
- `simulator 1000 -s loads -n 60` had not ended after five minutes. Looking ahead subtracted each bucket's emptied tables from a set of thousands of ranges.
- Both tests of `sizes` failed on main: sizes left out what was not flushed. They always had with RocksDB. Now an estimate is added.
- `damage_anywhere_in_a_table_file_is_repaired` got no reply in two runs of four. Of the three that were traced, only the one that failed had a read on another thread, which the story's clock outran. That clock now stands still meanwhile.
- `a_record_of_a_later_release…` saw a file rewritten, while small stores still rewrote their last level at once. `the_rows_that_a_deletion_finds…` failed while a slice was at most its size, and not at least. Both were mended in the code.
- Storms 8004629 and 803 made no progress. A store that dozed and woke again and again never noticed a lost batch, which was the subscriber's fault. Storm 1974 ended in the same way under a mutant.

The simulator caught 14 of the index's 15 mutants, 13 of them within 35 seeds and one at seed 1087. "A file is copied under a wipe that is yet to be flushed" gave no wrong answer in about 1,900 seeds, and has a unit test.
Five older mutants, of copied files and saved snapshots, got only about a hundred seeds each, which they survived.
Given more, four of saved snapshots and two of copied files were caught within 108 seeds. "A copied file outlives a crash that its bookkeeping did not" survived ten minutes more, so an ambush now cuts the power just after a file has been taken in. Seed 95 catches it.
The mutant for wiped rows is two again, for an emptied table and for a dropped range, which seeds 7 and 0 catch.
