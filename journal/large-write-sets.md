# Large write sets

One transaction may write 255 MiB, and everything else in the system is sized for entries of a few
hundred bytes and for timeouts of 250 ms. The test is one `INSERT … SELECT` on a default `ledgerline up`,
with a small update every 50 ms beside it. The machine was badly overloaded throughout (load 100 to 140
on 32 cores), so the times are upper bounds, and each is a single run.

## In the journal

An entry over 512 KiB is cut into pieces at consecutive Raft indexes, so no message between replicas, no
sync and no turn grows with it. Each piece names the index of the last, and the pieces count only if that
one is committed in their term. Routers get them once all are committed, and report no position between
them, so a cut covers all of the entry or none.

We considered mixing small entries in between the pieces, with a small last entry to commit them. Then a
cut could fall among the pieces, and replay and trimming would both have to reach back past it. Keeping
them together costs only that this one journal is busy meanwhile, and gateways go to another.

## What that did not cure

We had thought that pieces were enough. With them, a million rows (170 MB) took 35 s and left the cluster
failing for longer. Once routers had been fixed, it did not commit at all. Each cause was a step that is
too slow for a failure detector:

| where | what we saw | cure |
|---|---|---|
| router | The epoch was sent whole, again on every switch of router: 470 GB sent, and 4 GB resident | Epochs travel in parts that any router can resume |
| checker | Judging a million keys took longer than the sequencer's patience, so it lost its seat, and its successor had no history: "snapshot too old" | It asks for grace one turn before it starts |
| journal | Decoding a 240 MB append silenced the leader. 4 elections, and no commit in 90 s | The runtime decodes messages over 4 MiB on another thread |

| write set | commit | longest small update beside it | router's peak memory |
|---|---|---|---|
| 1,000,000 rows, 170 MB | 5.2 s | 2.0 s, and one error | 542 MiB |
| 100,000 rows, 240 MB | 3.4 s | 3.3 s, and one error | 785 MiB |

## Many at once

Loading the benchmark from 48 connections, 50,000 rows to a statement, collapsed on separate machines: 51 void attempts
for 20 commits, and 40,000 rows a second. An attempt's deadline starts before it has queued for anything. So once the
queue at the checkers was longer than the deadline, each attempt was judged, went void and was sent again. Admission did
not help, since it counts transactions and these were few.

A limit in each gateway would grow with the number of gateways. A queue of checks at the checker would still use up
deadlines. But a claim is already a fair queue that has no deadline and survives the death of whoever is in it. So a commit
of more than 256 KiB first claims a *lane*, which is a key that nobody writes. Each checker's seat has four. Large
attempts also got longer deadlines, and one that waits for a rival is no longer judged again at every turn.

Single runs on one crowded machine, both with the [cheaper checker](the-hot-checker.md), which takes 1.1 µs for a row:

| rows a second | without | with |
|---|---|---|
| 2 checkers, 48 connections | 418,000 | 466,000 |
| 1 checker, 200 connections | 30,000 | 375,000 |

A commit that waits for longer than its checkers remember gets 40001, so more connections than that only waste work.

Lanes have a price where round trips are slow. On separate machines a history loaded at only 115 MB/s, with no machine over 40% busy: each `COPY` of 2 MB held one of
twelve lanes for 230 ms, half of it waiting for its receipt. More checkers give more lanes, and the benchmark now sends wide rows 8 MB at a time. That has not been measured there.
A lane could be given up once its entry is durable, which was not tried.

The batches of a staged load were worse off. They sweep through the buckets, so all twelve that a load had in flight queued for the four lanes of one seat, whose checker never sees their rows. They now
have sixteen lanes for each journal. On one machine, where a load is bound by its gateway's thread, that changes nothing (16.7 s with sixteen lanes, 16.3 and 16.7 with four). It has not been measured on separate machines.

## One after another

`pgbench -i -s 10` loads a million rows in one transaction, and rewrites them in another to add the primary key. Just after an
on-sale, on a crowded machine, it failed in 8 runs of 9. We timed the checker's turns and read the journals' counters.

| the error | its cause | cure |
|---|---|---|
| "snapshot too old" | Five seconds after the load, its million changes grew old together. Forgetting them took one turn of 110 to 260 ms, for which no grace had been asked. The checker lost its seat, and its successor knew only the last second | A turn forgets at most 1,024 more than it recorded |
| "timed out waiting for a journal", beside a sale | A journal that is receiving 150 MB from a gateway seems silent to it, so the gateway's next appends took a detour and arrived first. The journal kept only the highest number seen, and dropped the large one as a repeat. Its deadline was 23 s away | It keeps every number until its deadline |

Reading the code, we also found that a scan of a whole table counted as touching the next table, whose forgotten changes could
make it too old. Afterwards 16 runs of 16 passed, twelve of them beside a sale, and four of those with the whole cluster on three busy cores.
One of those took 55 s: an election lost the entry, and a gateway learns that only at the deadline. On a quiet machine 3 of 3 passed, in 13 to 14 s.

A checker that is paused for 250 ms still loses its seat, and any writer whose snapshot is over a second old then gets 40001.
A lone `ALTER TABLE` or the like now starts again by itself, but a `COPY` cannot. A successor could read further back on demand.

## Still missed

Storage has since learned to [answer for other keys](bugs/one-large-insert-stopped-everybody.md) while it applies a large epoch. What follows is from before that.

The design says that a large write set does not hold up the stream. It does: an epoch is applied whole, so
reads wait while storage applies it. A router also holds about three times its shard's share of the entry
while it passes, whatever its memory limit. Both shrink as shards and ranges are added. Removing them
would mean streaming the rows to storage before they commit, and making them visible afterwards. That is [what is done](large-transactions.md) beyond 255 MiB.

## One row of 40 MB

On 95166280, with five machines on eight idle cores and a slot, one `COPY` of such a row and thirty of 1 MB held others up for 0.3 to 1.1 s. Beyond what they use when idle, its commit cost:

| role, over all its processes | processor time | fresh memory |
|---|--:|--:|
| storage | 3.3 to 5.2 s | 2,740 to 4,410 MB |
| journals | 0.9 s | 220 MB |
| routers | 0.6 s | 280 MB |
| switches | 0.6 s | 7 MB |
| checkers, which are sent the rows | 0.2 s | 140 MB |

So most of it is storage's copies. Huge pages changed nothing, because every process refuses them. But the bystanders were waiting for the stream, which [outlines](outlines.md) have mended.

A commit of over 16 MiB now returns only once a replica of each bucket has applied it, so that its own client's next read need not wait. With one wait of 8 s, a lightly optimized build on a crowded core still failed
`limits/a_read_after_a_load_of_narrow_rows_needs_no_retry.py`. The wait is now that long for each 16 MiB, and it held in one run.
