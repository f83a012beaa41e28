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

Peak at 2,500 commits/s on a quiet machine, four clusters at a time, each on eight cores with its generator. µs for each commit,
three runs of 10 s. *All* counts every role and the generator.

| build | client's socket | gateway | generator | all | commit p99, ms |
|---|---|---|---|---|---|
| 27000c5 | TCP | 878, 870, 880 | 363, 354, 359 | 2,309, 2,391, 2,440 | 123, 72, 68 |
| now | TCP | 871, 862, 880 | 360, 379, 362 | 2,361, 2,319, 2,446 | 72, 147, 61 |
| now | Unix | 811, 829, 840 | 290, 295, 299 | 2,306, 2,346, 2,364 | 55, 53, 53 |
| the same, in a second round | Unix | 834, 839, 847 | 291, 308, 309 | 2,293, 2,327, 2,392 | 65, 122, 125 |
| with huge pages | Unix | 815, 831, 851 | 283, 286, 294 | 2,290, 2,381, 2,426 | 55, 51, 50 |
| `make dist` | TCP | 788, 803, 809 | 351, 348, 358 | 2,276, 2,347, 2,381 | 65, 56, 51 |
| `make dist` | Unix | 731, 739, 769 | 281, 282, 305 | 2,197, 2,233, 2,231 | 45, 46, 80 |

So a gateway with its generator costs 17% less, and the whole 7% less: a role that is quicker wakes more often. In each round one
of the four clusters was much slower than the rest, whichever build it ran, so the p99s prove nothing. That machine keeps its
memory, and there huge pages neither cost nor gained.

- **A Unix socket** beside the port, as PostgreSQL has. Tokio's is woken whenever the other end *reads*, so `local` has one that is not.
- **`make dist`** optimises across crates, and from a profile of the on-sale and pgbench on three loopback machines with TLS. It takes
  two more builds, so it is not the default and the tests do not run on it. Other workloads were not in its profile: sysbench made
  1,777, 1,650 and 1,714 transactions/s, against 1,311, 1,570 and 1,711 at 27000c5.

## A lone transaction

One pgbench client's `simple-update` takes 3.1 ms on an idle cluster (two runs of 1 s). The snapshot is 0.3 ms, each lookup 0.3 and the check 0.2. From append
to receipt is 1.9: 0.8 in the journal, and the rest in the routers and the sequencer. That is two syncs in a row, which is the price of
stamping last. With 32 clients each stage takes twice as long or more. We changed nothing here.

`pgbench -i -s 10` did not finish in one of three runs there, nor in any at 27000c5. [That was two bugs](large-write-sets.md#one-after-another).

## What did not help

- **Another allocator.** I expected jemalloc's last-in-first-out caches to hand out warmer memory. The gateway's own code took 396 and
  403 µs, against 395 and 402.
- **Writing all of a turn's replies together**, and reading likewise, so that code stays warm and a client is woken once: 323 to 333 µs against
  330. It was tried only on the crowded machine, which batches by itself.
- **Two levels of sorted key heads** in place of the cache's B-tree, whose search was 15% of storage's time (4694980). Storage's own code took 377, 344 and
  362 µs against 378, 389 and 380, which is under 1% of a commit for 170 lines. Removed.
- **Sharing settings and prepared statements** among a pool's sessions: 479, 458 and 454 against 454, 481 and 516, which is noise. Kept, since each session holds less.
- **Fat link-time optimisation** gave 12% of our own code's time, and took five minutes on one core.

## Not tried

- A generator that reuses its warmest connection, as many pools do. It would make the database look better than one that uses them all.
- Sending `BEGIN` with the first statement, for the same reason: the benchmark says one round trip for each.
- One message for many keys. sysbench makes 430 lookups for each transaction, at about 9 µs each in gateway and storage together.
- A memtable other than the skip list, which is a quarter of storage's time and the largest function anywhere.
