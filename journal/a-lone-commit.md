# A lone commit

**The problem.** With one client, pgbench's `simple-update` should take half of what it took in version 0.2. It took nine tenths.
**The decision.** Overlap the first read with the snapshot, leave the proxy out, and send first what the commit waits for. Nothing polls.
**The number.** 0.8 to 0.9 of version 0.2's time, against an aim of 0.48, which **is missed**. PostgreSQL with three copies takes 0.4 to 0.5.

## Measured

All four ran at once on six cores of an overloaded machine, and took turns of 200 transactions. The median of 800, in ms:

| | first | second | third |
|---|--:|--:|--:|
| version 0.2 | 3.62 | 2.96 | 2.39 |
| before (3824069) | 3.01 | 3.04 | 2.27 |
| after | 2.95 | 2.68 | 1.89 |
| PostgreSQL, three copies | 1.43 | 1.42 | 1.25 |

The three changes were measured only together. In three earlier rounds that ran one system after another, the new build came out *slowest* each time, and even its `BEGIN`, which does nothing, took half as long again.
We put that down to the host, since taking turns did not repeat it.

## Where the time goes

We recorded every wake-up with `perf record -e sched:sched_switch -e sched:sched_waking`. In the two transactions that we read through, no step waited for a timer.
The tick and the routers' spacing of reports both pass during the syncs.

| step | threads woken in a row | |
|---|--:|---|
| Five statements, to and from the client | 10 | As in PostgreSQL |
| The snapshot | 4, now 2 | A thread asks the sequencer itself while the proxy would have nothing to merge |
| The row | 2, now beside the snapshot | A delta has no lock whose grant could vouch for an early read. It is now read early anyway if the last tentative snapshot was current |
| The check | 2 | Partly hidden behind the client's last round trip |
| The journal | 4, and a sync | Each message costs its sender some tens of µs, so the followers' and the sequencer's now leave first |
| The cut | 6, and a sync | The last two are the proxy and the worker |

A sync took 0.4 ms at the median. The two cannot overlap, since an entry gets its place in the order only once it is durable. PostgreSQL has two in a row as well, and far fewer hops around them.

## Options

| | |
|---|---|
| `O_DIRECT` and `O_DSYNC` for the logs | 360 µs against 410 in a test of the disk alone. Every replay would lose the page cache. Not built |
| Polling in place of sleeping | With a busy loop of the lowest priority on each core, so that none halted, the median was 1.80 ms, in one round. That is too little for the cores that it burns |
| A journal's follower syncs on its own thread | Two wake-ups fewer, about 0.1 ms. A slow disk would then stop its heartbeats. Not built |
| Cuts straight to the worker | One wake-up fewer. The sequencer would send to every thread, and not to every gateway. Not built |
