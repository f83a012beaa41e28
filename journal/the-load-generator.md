# A load generator that cannot flatter

**Problem.** The customer's figure is commits/s at a p99, open loop, over many machines. pgbench gives a
closed loop, picks seats blindly, and `audit.sql` joins tables that have 100 million rows on the fleet.

These were design choices. Only the costs at the end were measured; the options that lost were not built.

- **A backlog is an iterator, not a queue.** Arrival times are drawn on demand, as sorted uniform times, so
  each step has its exact number of fans. Idle connections line up at a fair lock, and the first sleeps until
  the next arrival. A pacer task that fills a queue would need a bound, and a rule for when it is full.
- **Reads and writes have separate connections.** With one pool a stall of commits takes every connection,
  and shows up as a stall of reads that the database never had.
- **Parts never talk to each other.** They share a plan and a start time, and keep histograms by the second,
  which add up. A ramp is then only a plan with several steps, judged after the merge. The price is that a
  ramp cannot search: it stops when a part's fans have queued for 3 s, and steps past that point fail.
- **Stock needs no bookkeeping.** Each event sells its pairs in one scattered order, and a run starts after as
  many as are sold. Giving each part its own events would have been exact, but would tie events to gateways
  and flatter their caches. The price is a few refusals at the start of a second run in parts.
- **The audit balances hashes instead of joining.** Seats have no index by order, and orders none by event,
  so an exact join in parts would scan one table once for each part, or hold it in memory. Booking each order
  against its wallet and its seats, weighted by a random hash, takes one scan of each table. It names the event
  or the thousand wallets at fault, not the row. `make test` plants five kinds of damage, two of which keep
  every plain sum right.
- **A client of our own**, on `postgres-protocol`, which lends rows from the receive buffer.

## What it costs

Cold against PostgreSQL 15 on loopback, one thread, 64 connections, on a shared machine (load 28). One run each.

| | statements | user time | system time | for each statement |
|---|---|---|---|---|
| closed loop, 5 s | about 245,000 | 0.74 s | 4.09 s | 3 µs + 17 µs |
| open loop, 500 commits/s, 8 s | about 68,000 | 0.58 s | 1.71 s | 8 µs + 25 µs |

The kernel's two system calls are most of it, and on loopback they include delivering the packet. The rule of one
round trip for each statement leaves nothing to batch. At 20 µs, 2.5 million statements a second take 50 cores.
The timer ticks each millisecond, which adds to every open-loop latency: a read that takes 0.1 ms in a closed
loop has a median of 0.8 ms. We left that in, since it errs against us.
