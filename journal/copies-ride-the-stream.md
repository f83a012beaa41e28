# A copy rides on the live stream

A replica that is new, wiped, corrupt or behind the journals' start has to get its ranges from a sister. The
design called for a checkpoint: pin the sister's files at an epoch, ship them, then replay from that epoch.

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

The price is that rows go through the newcomer's write path, and are not shipped as files.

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

The customer's share is 30 GB for a node with 4 GiB. The test machine had disk for a third of that, twice, and no
way to cap the page cache. So this run had 10 million rows of 1,000 random bytes, 1,360 MiB for the cache and
RocksDB, and its files evicted from the page cache twice a second. One run, on a busy shared disk, without a network:

    cargo run --release -p storage --example subscriber -- DIR \
        --rows 10000000 --row-bytes 1000 --engine-mib 680 --cache-mib 680 --copy

| what | figure |
|---|---|
| Load in key order | 71 s |
| Random get, while applying | p50 145 µs, p99 1.8 ms |
| Get of an absent key | p50 18 µs, p99 0.4 ms |
| Random scan of ten rows | p50 0.5 ms, p99 2.8 ms |
| Random updates, for 30 s | 97,000 rows/s, with compaction falling behind: 14 GB on disk |
| From a restart to the first answer | 0.2 s, before any replay |
| Copy to a second node | 188 s, or 54 MB/s against the throttle's 67 |
| Most memory, with both nodes in one process | 1.8 GiB |

A read that misses memory blocks the node's one thread. So once a store is four times its memory, a turn's misses are first
fetched side by side. On a 2 GB store with 192 MiB, gets that came 64 at a time went from 7,300 to 12,400 a second
(one run each, at a load average of 105, which starves the fetching threads). The table is from before that.
