# Processor time, and long turns

## The problem

A commit of peak with its ten reads is 17 statements, 15 lookups and 17 rows applied. It cost about 1.5 ms of processor time in
all roles and the load generator, of the 6 ms that the target allows. On separate machines the limit is the p99, so we asked
two things: where the time goes, and what holds a thread for more than 2 ms.

This machine has no instruction counters, and its load average was 50 to 200. So builds were compared *at the same moment*, as
clusters side by side at one rate. That resolves about 5%.

## Long turns

We recorded samples, `epoll_wait` and context switches with `perf`, and listed the longest stretches between two polls, and each
wait outside one. Storage ran at 1,500 commits/s, which is one node's share at the target.

| what | how long | how often, in one node | now |
|---|---|---|---|
| The first touch of a huge page | 5 to 8 ms | every few seconds while the heap grows | refused |
| A backlog, applied 64 KB at a time | up to 8 ms | after any stall | 16 KB |
| RocksDB lists 65,000 snapshots under its mutex | 4 ms; 33 if preempted | each flush and compaction, about one in 10 s | left |

The allocator asks for transparent huge pages. Clearing one should take 100 µs, but a virtual machine's host may have to supply
512 small pages first. Refusing them leaves the same work, 4 KB at a time. On the crowded machine it cost about 8% of the time in our own
code, against huge pages that were never given back.

The third is the price of [versions as snapshots](versions-as-snapshots.md). Giving RocksDB our allocator halved it, but returning a
memtable's pages then took the serving thread 4 ms. The cure would be epochs as RocksDB's user timestamps. Gateways, checkers, routers, journals and the
sequencer had no turn over 2 ms with one cause, in 15 to 20 s each.

## Where the time goes

Nowhere in particular. Half of a gateway's time and two thirds of the generator's is the kernel's, for one read, one write and a
share of a wake-up for each statement. In our own code the samples sit on first touches of a session's memory, spread over hundreds of functions. The same
gateway took 350 µs for each commit when a backlog made its batches large, and 510 when not. So the costs fall by
themselves toward saturation, and what helps is to make code and data smaller.

QUIET

## What did not help

- **Another allocator.** I expected jemalloc's last-in-first-out caches to hand out warmer memory. The gateway's own code took 396 and
  403 µs, against 395 and 402.
- **Writing all of a turn's replies together**, and reading likewise, so that code stays warm and a client is woken once: 323 to 333 µs against
  330. It was tried only on the crowded machine, which batches by itself.
- **Fat link-time optimisation** gave 12% of our own code's time, and took five minutes on one core.

## Not tried

- A generator that reuses its warmest connection, as many pools do. It would make the database look better than one that uses them all.
- Sending `BEGIN` with the first statement, for the same reason: the benchmark says one round trip for each.
- One message for many keys. sysbench makes 430 lookups for each transaction, at about 9 µs each in gateway and storage together.
- A memtable other than the skip list, which is a quarter of storage's time and the largest function anywhere.
