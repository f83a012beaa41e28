# The Raft log: our own files, not `raft-engine`

Every commit waits for two syncs in a row, the journal's and the sequencer's. On the test fleet a
4 KB `fdatasync` takes 0.7 to 1.2 ms when the file grows, and 0.13 to 0.3 ms when its blocks are
already written. So how the log uses its files is worth over a millisecond of each commit.

## Options

One writer, one entry of random bytes for each sync, 5,000 syncs, on ext4. Each cell is the middle of
three runs, in microseconds. The machine was busy (load about 16 on 32 cores), and the p50 of one
variant moved by up to 45% between runs, so only the gap between growing and written files is firm.
Ours is timed from proposal to commit, which includes Raft and two thread wake-ups
(`cargo run --release -p consensus --example sync_latency`). `raft-engine` 0.4 is timed around
`Engine::write` on the calling thread, with compression off.

| log | 4 KB p50 | 4 KB p99 | 64 KB p50 | 64 KB p99 |
|---|---|---|---|---|
| ours, growing files (padding switched off) | 384 | 713 | 451 | 938 |
| ours, new files, zeros written ahead | 229 | 560 | 264 | 1,815 |
| ours, recycled files | 230 | 404 | 256 | 451 |
| `raft-engine`, new files | 313 | 592 | 370 | 841 |
| `raft-engine`, recycled and prefilled | 200 | 515 | 169 | 510 |

We expected to beat `raft-engine`, from an earlier figure of 370 µs against 170. That figure was for
its default settings. With recycling and prefilling it is as fast as ours, and faster at 64 KB.

## Why ours all the same

- **The simulator runs it.** All of the log's I/O is a batch of writes handed to a `Disk`, whose
  in-memory twin tears, loses, corrupts and delays them from a seed. With `raft-engine` behind a
  trait, the simulator would have tested a stand-in instead of the recovery code that ships.
- **An idle replica is small.** Prefilling writes its files up front, and 147 replicas have to start
  on one machine. Ours writes zeros ahead in steps that double from 16 KiB to 1 MiB. The price is the
  p99 of large entries in new files, which goes away once trimming returns files for reuse.
- **Corruption needs no mechanism of its own.** Replay stops at the first bad record and yields the
  log as it was at some earlier moment. That is an old disk, which
  [every restart already allows for](a-replica-that-comes-back.md). We never have to tell a torn tail
  from a rotten block. The segments beyond it are [kept until the peers have made up for them](the-last-copy.md).

It is about 600 lines.

## What the format has to get right

- A recycled file is full of old records with good checksums. Each checksum is therefore salted with
  the segment's sequence number.
- A crash can tear record *n* and keep record *n* + 1. If the next life wrote a new record of the same
  length over the first, the second would come back. So each life starts a new segment, whose header
  says where the one before it ended.
- A killed process leaves unsynced writes in the page cache, and its successor would count them as
  durable. Opening a directory syncs every file in it.

## Not done

Opening a log reads all of it, and a read of old entries happens on the node's own thread, 512 KiB at
a time. Neither has been measured on a cold page cache.
