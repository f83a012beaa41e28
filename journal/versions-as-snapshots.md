# Old versions are RocksDB snapshots, behind an ordered cache

A read names an epoch, so storage must keep five minutes of versions. A commit writes about 7 rows to each
of 3 replicas and comes with about 15 reads. Nearly all of those are at the last few epochs, many are of absent
keys or ten-row scans, and some rows get hundreds of versions a second.

All timings here are from a shared 32-core machine with a load average of 15 to 25. Trust the ratios.

## Three layouts

`examples/layouts.rs` at 77dbb7c has all three. It loads 2 million rows and plays 60,000 epochs of 50 writes, 20 of
them to 4,000 hot rows, with reads two epochs back. Mean µs, median of three runs:

| layout | write a row | get | get absent | get hot | scan ten | scan ten hot |
|---|---|---|---|---|---|---|
| The epoch in the key, with prefix blooms | 1.6 | 14.7 | 5.2 | 17.1 | 27.3 | 83.6 |
| The newest under the plain key, the rest in a second column family | 7.7 | 6.7 | 1.8 | 2.9 | 21.0 | 46.0 |
| Plain keys, and a RocksDB snapshot for each epoch | 1.5 | 9.7 | 2.5 | 2.1 | 28.0 | 88.8 |

I feared that 60,000 open snapshots would slow RocksDB down, and they did not. I expected snapshots to read
as fast as the second layout, and they do not: the old versions lie between the live rows. But the second layout
must read each row before it overwrites it, on all three replicas. That is 130 µs more for each commit, to save
about 90 in reads.

Snapshots also leave out the most code. Nothing encodes versions and nothing collects them. Dropping a range
keeps its past readable, which is what lets a long transaction outlive a move. A backup holds one snapshot,
and not every version since.

The price: a restarted replica has no versions from before its restart. Its sisters answer for those.
A snapshot that stays in use is now [saved](saved-snapshots.md).

## The cache

No layout made a hot scan cheap, since each row's versions have to be stepped over. So the newest rows are also
kept in memory, in 1 KiB blocks of a B-tree, each row with the epoch that wrote it. A block knows *all* the keys
between its bounds, so it answers scans and absent keys too. A row that is newer than the snapshot is fetched
from RocksDB, alone.

`cargo run --release -p storage --example subscriber` drives a whole node with the same load. Mean µs, one run of 15 s
each, side by side, with 1 GiB in all:

| | apply a row | get | get absent | get hot | scan ten | scan ten hot |
|---|---|---|---|---|---|---|
| All the memory for RocksDB | 3.5 | 10.9 | 5.3 | 20.5 | 17.7 | 71.6 |
| Half of it for the cache | 4.6 | 3.2 | 2.6 | 1.1 | 6.2 | 4.3 |

The cache is filled by writes, not only by misses: an empty store starts wholly cached and stays so until it
outgrows its memory. So there is no warming up after a load or a copy.

My first version filled one block for each sampled miss. With rows of 1 KB that is one row, and hot scans on a
large store still took 677 µs after half a minute. A fill now takes 32 rows.

## Scans over a sold prefix

"Best available" asks for the first free seats of an event, and each buyer's scan walked all the sold ones again: 13 pages
of 2,048 rejected rows on average. Any table that serves as a queue has this shape. A mark on each cache block would have
divided the work by 32, but only for cached rows, and it would still grow with the table.

So a node remembers *stretches* in which no row passes a given set of filters, and a write that passes cuts the stretch. It
learns one only when two scans have begun at the same key, so an audit teaches it nothing. A buyer now makes 5 lookups in all,
and costs storage 230 µs with its writes, at a load average of 300. Scans in reverse do not jump.
