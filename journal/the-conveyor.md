# The conveyor

**Problem.** The gateway took 809 µs of a commit's 1,142, against a floor of 181. Two fifths were the kernel's, and our own code ran at well under one instruction a cycle, with no function above 3%.
**Decision.** A thread runs its connections in batches, one stage at a time, on a small executor with its own `epoll`. The load generator uses it too.
**The number.** It takes 6 to 11% off a worker's time beside workers that go one request at a time, and 3 to 5% between whole runs. That is far less than we hoped. The size of a batch matters much more, and latency pays for that.

## How it was measured

The same binary's time for a commit varied threefold with the host's other tenants. So one gateway's workers ran different variants at the same moment, and each counted its own time and statements.
*Idle* is a virtual machine of 32 cores that ran nothing else, with 16 workers, 1,024 TCP connections, an ordinary role and no cache. *Crowded* is four workers on three cores among compilers. Each figure is one run of 4 s, with a clean audit.
The binaries of this page were built on another machine, from a tree with switches for the variants that was never committed, and copied to the idle one.

| a worker's µs for a statement of `peak` | idle, closed loop | idle, 12,000 commits a second | crowded, two runs |
|---|--:|--:|--:|
| Everything | 41.8 | 60.6 | 47.2, 63.3 |
| Without sending the answers together | 44.7 | 61.6 | |
| Without reading the requests together | 42.1 | 63.2 | |
| Without running like statements together | 42.0 | 59.4 | |
| Prefetching a session as it runs, and not during the one before | 41.9 | 59.8 | |
| Without prefetching its buffers and its table of statements | 41.4 | 59.9 | 47.0, 65.2 |
| Without prefetching the blocks that its transaction has allocated | 41.5 | 60.6 | 47.9, 66.6 |
| None of these | 46.4 | 64.5 | 50.4, 71.3 |

Only the first two stand out from the noise. Running like statements together gave 3.5% in one run with twice the connections for each worker, and is a few lines, so it stays.
The last but one needs unsafe code in the allocator, so it is only [a patch](patches/prefetch-a-transactions-blocks.patch). That also keeps the addresses of free blocks apart from them. The allocator then stalled on its prefetch in place of its load.

Whole runs, in turns, on the idle machine. Each cell has µs for a commit in our own code and in the kernel. The host grew calmer from the first round to the third.

| | workers | generator |
|---|---|---|
| 8d6fb8a7 | 482 + 422, 441 + 347, 423 + 313 | 86 + 244, 78 + 224, 72 + 215 |
| The conveyor | 457 + 404, 453 + 357, 406 + 298 | 62 + 240, 63 + 238, 55 + 217 |
| … and the 1,592 hot functions linked side by side | 454 + 403, 427 + 352, 413 + 308 | |
| … or huge pages | 448 + 380, 426 + 313, 418 + 307 | |
| … or each worker kept to a core | 387 + 294, 388 + 285 | |
| … or 12 workers, at 18,793 commits a second for about 20,000 | 339 + 292 | |
| … or 8 workers, at 15,046 and 15,542 | 274 + 259, 266 + 249 | |
| … or a Unix socket, at 23,758 | 408 + 195 | 53 + 117 |

The generator also finds a statement by its address, writes its own Bind, and sets a timer only when the last has rung. Those were not timed apart. What is left of it is four fifths the kernel's.

## What it shows

**A thousand connections no longer saturate sixteen workers.** Each made 2,600 rounds a second, of eight statements, and hardly ever slept. A round costs about 100 µs whatever it holds: three messages to other processes, and mostly
fetching code. The hot functions have 1.7 MB, and a core's own cache 0.5. So a worker that has less to do only makes smaller batches. Eight workers show what a commit costs when they are really full.

Longer naps did not help, since a worker naps only when it has run out of work: 394 + 289 at twice the length, and 402 + 313 at four times, with a seventh fewer commits.

## Overload

The first version took 256 sockets' news for each batch, and left the rest in the kernel. So the queue formed where admission, which favours transactions that have begun, could not see it.
With 5,120 connections of `cold` on four workers, a commit's median rose from 84 ms to 348. Sessions in a statement or a transaction now have a queue of their own.
Taking equally many from each queue failed too (499 ms for 123), since the backlog moved to the urgent one. It now has sixteen times the share.

| one worker, 1,000 connections, three crowded cores, one run each | commits a second | commit p50 / p99, ms | read p50 | the worker's µs |
|---|--:|---|--:|---|
| `cold`, 8d6fb8a7 | 936 | 93 / 147 | 96 | 466 + 393 |
| `cold`, the conveyor | 1,133 | 120 / 183 | 76 | 408 + 294 |
| `peak`, 8d6fb8a7 | 732 | 120 / 202 | 123 | 555 + 429 |
| `peak`, the conveyor | 930 | 138 / 274 | 86 | 436 + 297 |

So far beyond its capacity a worker does a quarter more, and its commits wait a little longer than they did. The later binary had other changes too.

## Not built

| | why not |
|---|---|
| A second path for reads, without futures or allocations | The lookups' own code is 2.1% of the gateway's samples, lowered queries 1.6%, and the allocator 3.1% for reads and writes together |
| One message for all of a turn's lookups | They share a packet already. All encoding, decoding and checksums are 1.8% |
| `io_uring` | Reading clients' sockets is 2.6%, and `epoll` 1.5%. Sending is 28%, nearly all within TCP and the client's wake-up, which stay |
| Pending lookups without their boxes | Their cache misses are 0.4%, and a slot of a large table would be as cold. The tables now shrink after a burst, which was not timed by itself |

## Checks, and failed runs

`scripts/compare-protocol --seed 5` found no unexplained difference from PostgreSQL 15 in 30,000 messages. Beside PostgreSQL 18 it found 78 in 15,000, with the conveyor and without.
The five that were read all come from that release's taking a pipeline for a transaction block.

The test of renewed and revoked keys failed once beside this change, as it did without. Of the overload's trials on three crowded cores, one could not load its data with 8d6fb8a7, and one did not connect in time.
