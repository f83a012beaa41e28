# A long snapshot is a fork of the store, rewound

**The problem.** Any read that lasted over five minutes failed, and a restart lost every old version, so no large `pg_dump` could finish.
**The decision.** Gateways name the old snapshots that they still use. Storage forks its files for each, and takes the fork back to that epoch.
**The number.** Writers do nothing extra while a snapshot is saved, against a read and a write for every row with an undo log.

## Options

Old versions are [RocksDB's snapshots](versions-as-snapshots.md), which live in memory. Only the last option was built.

| option | what it costs | |
|---|---|---|
| Put the epoch in every key | Gets were 1.5 to 8 times slower when that layout was measured, for all readers and always | And one old reader keeps every version since, or needs a collector of our own |
| An undo log while a snapshot is held | A read before each write, which made a write 5 times dearer in the same measurement | Dropped tables and moved ranges need rules of their own |
| Fetch it from peers after a restart | Nothing until then | It grows with the snapshot's age, and is lost if all three restart together |
| **A checkpoint** | A flush, and the files that compaction would have deleted | But a checkpoint is of the present, and nobody knows that a transaction is long until it is old |

The [change log](the-change-log.md) closes that last gap. The fork has its own log, which names every key that changed since the snapshot, and
the snapshot is still open in memory. A background thread writes the old rows into the fork. That is half a minute of writes, once. The result
is a plain store at that epoch, so the code that reads knows nothing of it.

## Who holds what

Every five seconds a gateway's thread tells all storage nodes its snapshots that are over 20 s old. A hold lapses after a minute, so a dead
gateway leaks nothing. Backups had a loop of their own for this, and now just keep a transaction open.

A snapshot does not move with its range. The old replica has it in its fork, so the gateway remembers the topology of each snapshot in use, and
placement does not remove a drained node that holds one. A replica that is rebuilt has none, so a snapshot is lost once all three that had it are.

The bounds are an age that the operator sets, four forks on a node, and the disk's reserve. I expected a fork to stay cheap, since it shares its
files. In a store of 84 MB it was a whole second copy within two minutes, because one compaction rewrote everything. A large store rewrites
its cold files far more slowly, but that has not been measured. Plan for one more copy.

## What was checked

`pg_dump` of 600,000 rows was stalled for 5 min 20 s, through a frozen replica, a rolling restart and a replica's lost disk, and finished. Its output was
not compared. A second dump, of 150,000 rows, was stalled through updates, a `TRUNCATE` and a rolling restart, and matched one taken just before it.
So did a third, of 300,000 orders, which was stalled for 20 minutes through two sales and a rolling restart (`benchmarks/bulk/at-size slow_dump`).
In the simulator an inspector holds snapshots and reads them under every fault, and the oracle checks each answer.

A snapshot is only in memory for its first half minute. If all three replicas restart in that time, its reader fails.
