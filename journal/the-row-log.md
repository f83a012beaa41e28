# The row log

**Problem.** Logical replication needs every row as each transaction left it, for a consumer that may be hours behind. The stream of commits has deltas and no old rows, and routers keep only seconds of it.
**Decision.** While there is a slot, each storage node commits a log of changes with its rows. A gateway reads those logs at the consumer's pace.
**The number.** A consumer costs a saturated machine 8% of its commits a second. Frozen for ten minutes, it leaves the p99 of commits at 21.9 ms, as with no slot.

## The options

These were weighed on paper. Only the last was built.

| | what it costs |
|---|---|
| The gateway subscribes to the routers, as storage does | A counter comes as a delta, so each needs a read at an old snapshot. A consumer that is behind is replayed from the journals, which must then keep all that it lacks, on the commit path's own disks |
| Put resulting values into the entries | A delta's result is not known until it is ordered. That is why it conflicts with nothing |
| A new role that keeps the stream | It needs every row in order to resolve deltas, so it is storage again, with its own replicas, moves and repairs |
| **A log in storage** | One more write for each change on each replica, and only while there is a slot |

Storage has the old row at hand when it applies a change, has three replicas, and already holds nobody back. The log has the changes as they
were committed, after the row that the epoch found. So a hot counter's row is logged once for each epoch, and the reader works out the values in between.
A range that moves leaves its log behind, and a reader asks whichever node has the epochs that it needs.

A slot is part of the topology. Every storage node therefore learns of it before the first epoch that it covers, with no new message. The price is that saving a
position is a change of topology, so it is done only every 10 s.

## Order within an epoch

The log is sorted by key, and has lost the order of an epoch's transactions. None of them read what another wrote, so all that orders them is a counter that
several changed. The decoder sorts them to agree with every such row, and breaks ties by id. LSNs are then a function of the epoch alone, and the same at every gateway.

## A slot outlives any pause

A repair copies rows and not their log, so the log of some keys is only where those keys were. Placement used to remove a storage node that seemed dead, and its disk with it.
Three pauses or cuts in a row could then lose the slot of a consumer that was behind, although no disk had failed. The simulator found that, and at first we only wrote it down.

| | |
|---|---|
| Copy the log with the range | Not built. The log is in the order of epochs, so each move would read all of a peer's log, up to 16 GB, and merge it into entries that are already written |
| **Keep a node that seems dead until every slot has passed the end of its log** | One more condition in placement. It notes when the node last had a range, and after a change of leader starts from the present |

So only the loss of three disks lost a slot. That was weaker than for rows, and a crash after a move lost one too, so we later [built the first as well](bugs/a-slot-is-lost-with-moves-and-repairs.md). A dead node stays listed as long as a consumer is behind, and `scale` waits for it. One that answers [leaves once its log is copied](bugs/a-load-beside-a-slot-kept-a-drained-node.md).

## On a whole machine

With `benchmarks/replication/run.py freeze cost`, on 32 cores that ran nothing else: two gateways, four journals, six storage processes, the load generator and `pg_recvlogical`. Every audit was clean.

**What it costs.** Commits a second, flat out, in turns of 8 s. Each of five fresh clusters ran one pair in each order.

| | | mean |
|---|---|--:|
| no slot | 13,644, 12,258, 14,241, 13,519, 14,074, 13,129, 13,522, 13,378, 12,932, 11,757 | 13,245 |
| a consumer | 12,507, 12,210, 13,017, 12,505, 11,887, 12,492, 12,631, 12,171, 11,982, 10,670 | 12,207 |

That is 7.8% less. The pairs differ by 0.4 to 9.2%, and one by 15.5%. The consumer's own process is part of it. It was level each time within 0.1 s, so the feed keeps up with all of capacity.

**A frozen consumer.** Two clusters sold 4,000 commits a second in turns of 15 s, for the 625 s that one's consumer was stopped.

| p99, ms | 19 turns each | median | mean |
|---|---|--:|--:|
| commits, no slot | 23.2, 21.8, 20.9, 25.9, 22.4, 23.4, 22.4, 21.9, 19.4, 22.4, 19.6, 21.6, 20.8, 26.6, 19.9, 30.1, 20.9, 22.9, 21.6 | 21.9 | 22.5 |
| commits, frozen | 21.4, 20.9, 23.4, 19.3, 23.5, 20.5, 23.5, 23.8, 22.1, 20.8, 21.9, 19.9, 25.3, 22.2, 24.8, 20.4, 24.1, 20.2, 21.8 | 21.9 | 22.1 |
| reads, no slot | 5.5, 12.4, 9.9, 12.4, 6.3, 12.2, 10.9, 12.2, 10.6, 12.3, 7.1, 12.5, 7.5, 13.8, 7.5, 14.0, 7.6, 12.9, 6.5 | 10.9 | 10.2 |
| reads, frozen | 12.5, 6.6, 12.4, 8.7, 12.4, 11.3, 12.8, 10.6, 12.4, 10.1, 12.7, 11.4, 13.8, 11.7, 13.5, 6.8, 13.3, 9.6, 12.5 | 12.4 | 11.3 |

Nothing grows with the length of the freeze. Reads alternate, because a cluster that has just rested is slower: after a rest both have 12.7 ms, and otherwise they have 7.9 and 9.6.
So writing the log may cost reads a millisecond or two. The logs reached 734 MiB, and the consumer read its 1.2 million transactions within 22 s, beside a sale.

The routers had 115 MiB against 93, and the gateways 743 against 127. We did not record what that was. In a smaller repeat, a gateway's memory outside its cache did not grow during a freeze,
while the cache took 190 MB before there was any slot, as soon as it followed one more table.

## Earlier measurements

At `30521d9`, with `benchmarks/replication/run.py`: the on-sale's peak on one gateway, one journal and three storage processes. They shared six cores with the load
generator and the consumer, on a machine whose other cores and disk were busy. Every audit was clean.

### What it costs

Commits a second, flat out, in turns of 8 s. The consumer is `pg_recvlogical`, with `pgoutput`. It was level each time within 0.1 s of the sale's closing checks.

| | | mean |
|---|---|--:|
| no slot | 2,502, 2,277, 2,648, 2,267, 2,376, 2,471 | 2,424 |
| a consumer | 2,444, 2,486, 2,391, 2,199, 2,232, 2,366 | 2,353 |

The ranges overlap, and the worst pair differs by 10%. With less optimization, three pairs had means of 2,151 and 2,054.

### A PostgreSQL subscriber

At 1,250 commits a second, half of capacity, a commit showed in the subscriber after a median of 0.06 s, and 0.12 s at worst, in 106 samples. The first copy of 1.7 million rows took 3 to 4 s.
The subscriber and its two standbys took their share of the same six cores, and the p99s rose: from 32, 71 and 79 ms to 43, 111 and 86 for commits, and from 13, 53 and 58 to 19, 256 and 294 for reads.

### A frozen consumer

Two clusters sold alike for ten minutes. One had no slot, and the other a consumer that was stopped with SIGSTOP and never timed out. With that consumer still frozen, they took turns at 1,200 commits a second.

| p99, ms | commits | median | reads | median |
|---|---|--:|---|--:|
| no slot | 90, 72, 76, 70, 63 | 72 | 95, 47, 37, 35, 30 | 37 |
| frozen for 14 minutes | 193, 67, 113, 57, 67 | 67 | 193, 33, 512, 25, 33 | 33 |

The medians are alike. We do not know whether the two slow turns were the log's doing or the machine's. The routers had 61 and 62 MiB, and the gateways 94 and 102.
The three logs had 166 MiB, or about 190 bytes for each commit on each replica. Once thawed, the consumer read about 70,000 transactions a second from the idle cluster.
That is about what one stream can carry, and half of the target.

Our first try had no second cluster. Its p99 of commits went from 26–33 ms to 43–48 during the freeze, and stayed at 39–46 after it. The machine's other work had changed more than anything of ours, so it showed nothing.

## What we got wrong

- **When a load begins.** A bulk load's rows are committed long before the transaction that shows them, so the sender reads that part of the log again, from the epoch in the load's lease.
  But that epoch is a snapshot from just *before* the lease was committed. A slot that stopped in between knew of no load, let the log be trimmed, and was then lost for good.
  A review found it. A test that moved the slot at each millisecond of a load did not, since a quiet cluster has no cut in that gap. One that names every epoch does.
- **A rewrite is not an update.** A huge `UPDATE` or `DELETE` replaces its table's storage, which can only be published as a `TRUNCATE` and inserts. Debezium skips truncations by default, and would have
  missed the deletes. So a table in a publication is never rewritten for that.

## How it is checked

The simulator holds every batch of a reader to the oracle's order, and five planted bugs guard the log's rules. Every run of the fault test has [a consumer](../docs/promises.md#further-promises).
In two runs with 34 faults, among them emptied disks, resizing and a rolling restart, it got 16,407 transactions and broke no promise. `make test` has a real PostgreSQL subscriber follow a sale through a kill
of each role. Debezium's embedded engine, killed once, got the same 3,588 transactions as `pg_recvlogical`.
