# Importing a database that is in use

**Problem.** A business cannot stop selling while its PostgreSQL is copied, and a copy of terabytes will be interrupted.
**Decision.** The importer is a client of both sides that keeps nothing itself. Each piece of work commits in the target together with the record that it is done.
**The number.** Killed twice during a sale, it cut over with a pause of 0.59 to 0.62 s, and both sides were equal. The pause has since grown by a comparison, which now [comes before the switch](bugs/the-cut-over-compared-too-late.md).

## The options

These were weighed on paper. Only those in bold were built.

| question | options |
|---|---|
| Where does it run? | `CREATE SUBSCRIPTION` in a gateway would need a worker with an owner, failover and stored passwords, and would bring neither the schema nor a cut-over. **A separate client** needs nothing of the cluster but SQL |
| What can be carried over? | A list of what we support would go stale with every feature. **Trying each of `pg_dump`'s statements on the target**, in a transaction that is rolled back, cannot |
| How is a table divided? | Ranges of keys need a key and its distribution. **Ranges of pages** are even for any table, and cheap from PostgreSQL 14 on |
| How does a copy resume? | Pieces from different snapshots would each need their own place in the stream. **One snapshot, held by a session that outlives the importer,** keeps the copy that of one moment. It holds back the source's vacuum, so the session ends by itself after an hour alone |
| How are changes applied? | One commit for each transaction is a few hundred a second, at our latency. Applying them in parallel needs their dependencies, and shows states that never were. **All that arrived during one commit goes into the next,** as its net effect: a `DELETE` and a `COPY` for each table |

## Measurements

At `30521d9`, with `benchmarks/replication/run.py move_in`. PostgreSQL 15 with two standbys, the cluster, the importer and the on-sale's peak all shared six cores. The source made 598 commits a
second on 1.7 million rows. The importer was killed once while copying and once while following.

| | first | second | third |
|---|--:|--:|--:|
| copy and comparison, with the first kill | 18 s | 20 s | 21 s |
| writes stopped, by the importer's clock | 0.45 s | 0.43 s | 0.41 s |
| the longest pause for a client that tried either side | 0.61 s | 0.59 s | 0.62 s |

Each time the sale found all its acknowledged orders in the source, the two sides had the same rows at the cut-over, and the target's audit was clean.
When the target's disks were filled in mid-copy, the importer kept trying, and went on from its last piece once they had room.

**Nothing larger than this has been imported.** At terabytes, we expect the comparison to be the slowest step, since it reads each table of the target through one connection.

## What we got wrong

- **Partitions are described, though never named.** With `publish_via_partition_root`, PostgreSQL sends a partition's changes under its table, but also sends a description of the partition. We took that for a renamed table, and stopped.
  Nor does it then send a partition's truncation, so partitions are now [published under their own names](bugs/an-import-missed-a-partitions-truncation.md).
- **The stream is silent about much.** It has no new index, function or constraint, nor the rows of a partition that is dropped. The comparison would have found some of that, but only after the cut-over.
  Now the schema is dumped again before writes are stopped, and any difference must be accepted by the operator.
- **A transaction may be larger than a commit.** One with over 16 MB of changes was applied in parts, and [readers of the target saw them](bugs/an-import-showed-parts-of-a-transaction.md). Now it is one commit.
