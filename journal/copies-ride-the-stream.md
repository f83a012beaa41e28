# A copy rides on the live stream

A replica that is new, wiped, corrupt or behind the journals' start has to get its ranges from a sister. The
design called for a checkpoint: pin the sister's files at an epoch, ship them, then replay from that epoch.
A replica that is only behind has since learned to [keep its rows](the-change-log.md).

At 64 MiB/s, a node's 30 GB takes eight minutes. For all that time the journals could not be trimmed, the sister
could not restart, and the newcomer would end up eight minutes behind. A checkpoint is also of a whole RocksDB,
while a hot sliver is a few hundred rows of one. I did not build it.

## What we do

The newcomer subscribes at the present, for all its ranges. It then asks any sister for one page at the epoch
that it has just applied, with an ordinary read, and keeps the few epochs that go by until the answer comes. It folds
those into the page, and from then on the stream keeps these keys current. The set of keys that it holds is saved
with the rows.

- Nothing is pinned and no journal is held back, so a dead copier harms nobody.
- It resumes after a crash of either side, from any sister.
- When the last page lands, the replica is already caught up.
- A node has one subscription and one applied epoch, so a split or a merge changes only its digests.

The order digest is a *sum* of hashes of (epoch, changes), not a chain, so it can be copied in the same way as
a page. The epoch in each hash keeps the order.

The price is that rows go through the newcomer's write path, and are not shipped as files. ([Later](beyond-memory.md#copies-as-files), the newcomer came to make files of them itself.)

## Three things that the first version got wrong

**A move could break the trimming rule.** Journals keep what two replicas of every range have not made
durable. If one of those two was then replaced by a newcomer that had flushed earlier, only one was left. The
sequencer now counts on a replica only as far as it can count on its heir. I found this by argument, not by a
failing seed.

**A long read failed once all three replicas had moved,** since none of the new ones had its snapshot. The old ones still
do, so a gateway that is turned down also tries the replicas of the snapshot's own topology.

**A rebuild kept asking the dead replica,** for a second each time, because every new topology made the copier forget who
had failed it. The simulator showed this as a destroyed machine that took over 30 s to make good.

## One node with a large share

The target's share is 30 GB for a node with 4 GiB. This is one run of 30 million rows of 1,000 random bytes, on a quiet
machine and without a network. A control group limited the process to 4 GiB, page cache included, and nothing was killed.

    cargo run --release -p storage --example subscriber -- DIR \
        --rows 30000000 --row-bytes 1000 --engine-mib 680 --cache-mib 680 --copy --copy-parts 5

| what | figure |
|---|---|
| Load in key order | 210 s |
| Random get, while applying | p50 163 µs, p99 0.9 ms |
| Get of an absent key | p50 26 µs, p99 0.6 ms |
| Get of a hot key | p50 3 µs, p99 25 µs |
| Random scan of ten rows | p50 0.4 ms, p99 1.2 ms |
| Random gets, 64 at a time | 12,000 a second |
| Random updates, for 30 s | 93,000 rows/s, with compaction falling behind: 35 GB on disk |
| From a restart to the first answer | 0.13 s, before any replay |
| Copy to a second node | 514 s, or 59 MB/s against the throttle's 67 |

To save disk, the copy was made in five parts, each deleted once it had arrived. So the receiver never had more than 6 GB to
compact. It shared the sender's thread and its 4 GiB. The disk is a virtual one, whose host may have cached some of it.
An earlier run on a busy machine was stopped for lack of disk. It had loaded in 332 s, and its gets had a p99 of 3.0 ms.

A read that misses memory blocks the node's one thread. So once a store is four times its memory, a turn's misses are first
fetched side by side. On a 2 GB store with 192 MiB, gets that came 64 at a time went from 7,300 to 12,400 a second
(one run each, at a load average of 105, which starves the fetching threads).

## A bad block

At first a failed checksum erased the node, which is eight minutes with two replicas for all that it has. Dropping only the
range that was being read does not work: the bad file stays, and the next compaction to meet it stops all writes. So the unit is
the *file*. The node stops holding that file's keys, covers them with a deletion, flushes, and removes the file. The copier then sees a gap
like any other. Nine tenths of the bytes are in the last level, where a file is 64 MiB, or a second of copying.

The node is still erased if the file may hold its bookkeeping, as every file of level 0 does, or if RocksDB will not open or
will not delete that file by itself. Nothing looks for bad blocks but reads, compactions and `verify`.
