# Loads through files

**The problem.** A `COPY`, an import or an index build sent each row through the journals as it was, and each replica then sorted and compressed it several times. A load of 1 GB cost 141 processor-seconds, of which 73 were compaction.
**The decision.** The gateway sorts the rows on its own disk, and sends the replicas [sorted files](sorted-files.md). The rows still cross a journal, compressed, as notes that only the row log keeps.
**The number.** That load costs 45, and an index on it 16 in place of 30. The new figures are of a build with little optimization, and the old ones of an optimized build.

## Where the runs wait

| option | verdict |
|---|---|
| As rows of a hidden table, which the proposal called the spool | Not built. Its compaction was measured at 7 s/GB, and would run just when the files need a store that is not compacting. Deleting it would set off the rewriting of the whole last level. But it is the only way for several gateways to share one load |
| On the gateway's disk | **Kept.** A load dies with its gateway anyway, since its client's connection does. The file has no name, so nothing is left to clean up |

The price is that one gateway reads a whole load, on one thread, and needs a quarter of its size in `TMPDIR`. Up to eight more threads sort, compress and build.
When the disk is full or a row is very long, what has been spooled is attached, and the rest goes the old way.

So **the old route stays**, for that, for loads under 32 MiB, for a `DELETE` that frees a full disk, and for clusters before version 10. The filter of keys and the lookups for duplicates stay with it. The proposal had hoped to delete them.

## When the runs cross the journal

The journal's copy recovers nothing: what makes the rows durable is that two replicas have flushed them before the client's commit. It is there for the promise as it is worded, and for the readers of the row log.

| option | verdict |
|---|---|
| Each run as it is made | The first plan. But a continuous backup whose snapshot falls between a run and its attachment has the rows in neither. To compare the slots before and after does not help, since a backup takes its snapshot some time after its slot |
| Log the attachment, and have readers merge the runs | Every reader would need the merge, and the runs from before its snapshot |
| Each run after its rows are safe | **Kept.** Either a snapshot has the rows, or the log after it has. The load need not know of any slot, and archives keep their format, since the backup unpacks the blocks |

A consumer used to tell a load's new rows from copies of old ones by their epochs. In a block, only the new ones have places.

## An index beside writers

The proposal built the index before writers knew of it. That needs the index's definition before its statement has run, so the first commit stays as it was. The index is built from a snapshot in other storage, and a second commit gives it that storage.
Then the change logs name the rows that were written in between. **The price is a second change that writers notice.** In one build beside 1,000 checkouts a second, 17 got 40001. The old route was not measured there.

A unique index is still filled in batches, since an entry that is out of date would refuse a row. So is any index whose change log has been trimmed, and it first gets empty storage again.

## A large DELETE

It held each row whole, so 350,000 rows of 1,000 bytes became a rewrite, which fails beside any insert. Once its rows take 16 MiB, it now keeps only the columns from which keys follow.
Beside a sale it deleted 312,876 orders of 500,000, and no checkout failed. The p99 was 37 ms for commits and 29 for reads, against 28 and 9 without it.

It is still one commit, so a year of a large table has to go in parts.

## Measured

Each figure is **one run**, in processor-seconds for a GB of `COPY` text, with orders of 1,080 bytes. Three machines on loopback had stores of 64 MB and three copies.
"Before" is an optimized build. The others have Rust at opt-level 1, and an optimized RocksDB. The runs at 1 GB had eight cores to themselves. The others shared three, on a host with a load of 100 to 170.

| job | before, 1 GB | 0.3 GB | 1 GB | 3 GB |
|---|--:|--:|--:|--:|
| `bench load` | 141 | 65 | 45 | 37 |
| `COPY` | | 54 | | |
| `import`, with its comparison | | 84 | | |
| `CREATE INDEX` | 30 | 18 | 16 | 14 |
| `DELETE` of an eighth | | 8 | 39 | 11 |
| `restore` | | 137 | | 20 |

Of the load's 45 at 1 GB, the gateway takes 24, the stores 8, and the way through the journal 11. It writes 0.9 GB to the stores' disks for each GB, where it wrote 7.0.

**What each part gains.** The first step alone, which is files for restores only, made an ordinary load dearer: 101 s/GB of compaction in place of 73. The last level's files now end with their buckets, so a small store has many small ones, and each has a dictionary to prepare.
That is from reading, and so is the cure, which takes the dictionary from 32 KB in place of 256. It has not been measured.

**A `DELETE` of an eighth costs a rewrite of the store,** if it is large enough to mark its file for compaction. That frees nothing, since five minutes of snapshots still need the rows, and it is done again afterwards.

**Beside a sale** of 300 checkouts and 3,000 reads a second, on eight cores, with stores of 512 MB. Each job outlasted its sale by about 7 s, so its last attachments are not included.

| job, on 500,000 orders | seconds | p99 of commits, ms | of reads |
|---|--:|--:|--:|
| None | | 53 | 20 |
| `COPY` into another table | 36 | 51 | 17 |
| The same again | 50 | 108 | 45 |
| `CREATE INDEX` on the sale's table | 33 | 88 | 29 |

The slow seconds of the second `COPY` were its first seventeen, and began before it did. No commit took over 205 ms.

## What went wrong

- **A cut link cost each load 5 s,** which is how long a piece may wait for a disk. In the simulator that outlasted the snapshot, so the statement ran again for ever. A sender now first asks a question that needs no disk.
- **The waits for compaction added up.** On a full machine a restore had dozens of attachments queued, and each waited 3 s. Its builders took the delay for a loss, attached again, and gave up after two minutes.
  That is the likely cause of one failed run of the suite, from reading. A store now waits only while it is under 10 s behind, and a builder goes on waiting for a store that is only behind.
- The first measurement beside a sale showed reads of over a second. They were as slow before the load began, and with plain rows: the sale alone had filled the unoptimized gateway.

## Tested

`session/tests/sorted_files.rs` strikes a load at every 9 ms, with a lost disk, a restart of all stores or all journals, and the loss of every waiting file. It begins a backup at every 11 ms, and changes rows at every step of an index build.
Half the gateways of the simulator's `loads` use files. All eight mutants of this route were planted and caught.

Once, on real processes, a load of 100 MB ran beside two continuous backups, of which one began amid its attachments, and a store lost its disk then. `verify` passed, and both backups restored the same sums. No standby was tried.

## What is left

1. **Several gateways cannot share a load,** so `import` and `bench load` take the old route above 32 GB, and one gateway scans for an index. That needs the spool in the cluster, or closed tables.
2. **A load into a table with rows still copies the table,** and is refused above 16 GB.
3. Each load leaves up to 256 files in a store, and an idle store never merges them. It [closes those that it does not use](bugs/a-few-loads-used-up-the-open-files.md), once they near its limit on open files.
4. A restore attaches each file by itself, at one or two flushes each, which is most of the cost at 0.3 GB. A load attaches sixteen at once.
5. The sale beside a load has not been measured on an optimized build, nor with stores of gigabytes. Such a store may compact for longer than the 3 s that an attachment waits, and the files then miss the last level.

## On an optimized build

Each figure is one run on 3 GB, in processor-seconds for a GB, with the stores on a file system in memory. The quiet runs had eight cores to themselves. The busy ones shared four, on a host with a load of about 100.

| job | aim | quiet | of which compaction | busy | of which compaction |
|---|--:|--:|--:|--:|--:|
| `bench load` | 50 | 39 | 7.0 | 82, on 1 GB | 39 |
| `COPY` | 50 | 26 | 0.9 | 30 | 1.2 |
| `import` | 50 | 46 | 5.2 | 80 | 21 |
| `CREATE INDEX` | 15 | 14.7 | 0 | 14.1, on 1 GB | 0 |
| `DELETE` of an eighth | 20 | **30** | 24 | | |
| `restore` | 20 | 11 | 1.4 | | |
| Healing, after an index was dropped | 6 | 14, by pages | | 2.2, on 1 GB, by [lent tables](lent-tables.md) | |

Compaction is what varies. It is niced, so on busy cores it probably outlasts an attachment's wait, and the files then miss the last level. The `DELETE` misses its aim by the one rewrite of the store that is described above.

## A load stalled commits

All three replicas stop at an attachment. Beside other writers, a `COPY` of 46 MB held up commits of other tables for 3.7 s, and stores lagged in steps of 3 s, which is the wait for compaction.
A store now waits only 0.1 s if a later epoch writes a user's row. Reads then waited 0.4 s at most, in place of 2.5. **But commits still stopped, for 6 s,** in one run of eight loads.

Another run stayed under a second. In it level 0 reached 40 to 52 files four times, since files that do not wait land there, sixteen at a time. That is the likely cause. At 36 the engine counts as congested, no flush begins, and the next attachment waits for one.
The builder should then ask its replicas whether they are congested before each commit, so that the load waits and not the stream. That guess was right, as the next section shows.

## The load waits, and not the stream

Each store logged what its attachments waited for, during the eight loads of 46 MB in `a_load_through_files_stops_no_other_statement`. Each column is one run of 384 attachments, unoptimized, on six cores of a host with a load of 90.

| an attachment's wait for | mean, ms | longest | with a builder that waits for two replicas: mean | longest |
|---|--:|--:|--:|--:|
| Its flush | 44 | 220 | 56 | 247 |
| A congested engine, which begins no flush | 31 | **3,059** | 47 | **10,077** |
| Compaction to end, by choice | 26 | 104 | 24 | 109 |
| The ingestion | 44 | 167 | 66 | 164 |
| The test | fails, at 2.9 s | | holds | |

So only congestion takes seconds. Beside writers a compaction is nearly always running, a wave's sixteen files then land in level 0, and two or three such waves reach its limit of 36.

**A builder now asks before each attachment.** A store is *crowded* from 16 files in level 0 on. That many have always set off a compaction, so the wait ends by itself, and one more wave with its two flushes stays under 36.
A store that has files on their way in gives no answer yet, which also makes several builders take turns.

| option | verdict |
|---|---|
| Wait for two replicas of three | Built first, and measured above. The test held, but twice the third replica stood still for 8 to 10 s, and the loss of another would then have stopped its readers |
| Wait while any replica is crowded | **Kept.** One that stays crowded for 30 s is passed over until it has had room again |
| Let an attachment's flush ignore congestion | Not built. A restore's builders do not ask, and that refusal is all that bounds their level 0 |
| Wait until no compaction runs | Not built. Beside writers that is seldom so |

The wait for compaction by choice had a gap of its own. It ended early only for a later write of a user's row, which a store does not see once it has stopped looking ahead. It now also ends when a read has waited for 0.1 s. That is from reading, and a story forces it.

**The price is that a load goes at the pace of the slowest compaction,** which is niced. On that overloaded host the eight loads took 9 to 41 s, against 4 to 14 before, and longer as the stores grew.

**Small loads are rows again.** A load has at least 256 files, and so sixteen waves of about 0.45 s beside writers, however few its rows. As rows, the same 46 MB took 4 to 6 s there.
So a sorted load that ends below 192 MiB is merged and committed as rows, each of which counts 256 bytes more. That size is where the files' fixed cost of about 20 processor-seconds equals what they save, and was computed and not searched for.
The simulator's loads are too small to take this route, so one test of the session covers it. `a_large_load_through_files_stops_no_other_statement` keeps the files under test.

**What has not been measured.** That larger test has no verdict yet. Both of its runs were cut off after four minutes, on a host with a load of 60 to 160, where its loads took 6 to 93 s each. Its row of 300 KB may well meet [the large commit's wait](checkouts-come-first.md#on-an-optimised-build-and-what-it-showed).
The costs for a GB above are from before builders waited. Of the simulator's `loads`, only the eight seeds from 930000110 ran on this code, and passed. Seed 930000116 had once made no progress on an earlier commit, and that was not traced.
