# A load generator that cannot flatter

**Problem.** The target is stated as commits/s at a p99, open loop, over many machines. pgbench gives a
closed loop, picks seats blindly, and `audit.sql` joins tables that have 100 million rows on the fleet.

These were design choices. Only the costs at the end were measured; the options that lost were not built.

- **A backlog is an iterator, not a queue.** Arrival times are drawn on demand, as sorted uniform times, so
  each step has its exact number of fans. Idle connections line up at a fair lock, and the first sleeps until
  the next arrival. A pacer task that fills a queue would need a bound, and a rule for when it is full.
- **Reads and writes have separate connections.** With one pool a stall of commits takes every connection,
  and shows up as a stall of reads that the database never had.
- **Parts meet in the database.** At first they never talked: they shared a start time, and their files were merged
  afterwards. But then a ramp cannot search, and someone has to gather files from fifty machines. A port of their own
  would be one more thing to open and to secure, and the database is the one thing that they can all reach. They use
  it only between rounds, so it costs the measurement nothing, and a fault in mid-round cannot hold it up. The price
  is a pause of about half a second between rounds, after which each warms up again. The table outlives a run, so a
  part answers the roll with a random number, and believes only a roll that has it.
- **A search has to fail twice.** On a busy machine 2,250 commits/s failed with a read p99 of 135 ms, and passed at
  once with 51 ms. It errs the other way too: in the same run 2,367 passed for 3 s and could not be held for 10. So
  only a hold is reported, even if it fails.
- **Stock needs little bookkeeping.** Each event sells its pairs in one scattered order, of which each part takes
  every Nth. Giving each part its own events would tie events to gateways, and flatter their caches. We first let a
  run start after as many pairs as were sold, and expected a few refusals. With many parts that is wrong: they get
  unequally far, so, on paper, ten seconds after a long run of fifty parts would find half of their seats taken.
  Each part now leaves a note of where it stopped.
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

Three parts loaded 6.5 million rows in 19 s, at 16 µs of processor time a row over all roles, and audited them in
1.3 s, with no orders yet (one run, load 50). The fleet's 130 million rows are about as many for each of fifty parts.
