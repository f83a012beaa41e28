# Fewer wake-ups

**Problem.** With half the round trips, real machines gave a better median and no better p99. Each round trip had become dearer.
**Decision.** Take threads out of the way of a snapshot and a commit, and stop sending gateways a stream that they no longer wait for.
**The number.** At 24,000 commits a second a snapshot takes 5.5 ms in place of 10.7, and the wait for a commit's verdict 12.5 in place of 17.8.

## What we saw

On these virtual machines, handing a message to a sleeping thread takes 0.44 ms. An echo between two of them takes 3.3. A snapshot is one round trip, yet it took three times that.
It went from a worker thread through the switch to the proxy, through the switch again to the sequencer's switch, and back the same way: ten hand-offs.
Within a worker, a lookup also passed through Tokio's queue seven times, each time behind every session that was ready.

## What stayed

| change | why |
|---|---|
| A gateway's workers reach their proxy through memory | They are threads of one process. While the proxy is pacing its requests, they do not even wake it |
| Nodes of one machine use a Unix socket, and not the switch | One hand-off in place of two |
| Raft, and the links from journals, routers and gateways to the sequencer, bypass the switch | Each carries a message or two for a cut, however high the rate, so the switch had nothing to merge. With many journals, theirs [go through it again](the-price-of-the-shorter-path.md#what-else-filled) |
| The driver runs its links' tasks itself, around each turn | A message no longer waits for the sessions at each step |
| A gateway asks for its stream in strides of 32 ms | It learns of its commits from the cuts. It asks for every cut again for a second whenever somebody has to wait for the stream |
| The proxy may have 16 requests for snapshots in flight, not 4 | After a stall, a request that had been held back needed a whole round trip of its own |

The hosts' moods change from minute to minute by more than most of these effects. So where we could, every process switched between two variants every two seconds of one run.
Strides and the wider window together gave commits a p50 / p99 of 42 / 123 ms, against 51 / 278 without. The other changes need a restart, and rest on the mean waits of separate runs,
on about 160 cores at 24,000 commits a second:

| mean wait, ms | echo | snapshot | lookup | journal | verdict | cores of all switches |
|---|--:|--:|--:|--:|--:|--:|
| version 0.2 | 3.3 | 10.2 | 7.0 | 12.2 | 20.9 | 8.2 |
| the shorter path alone (a1c1858, on other machines) | 3.5 | 10.7 | 7.0 | 8.7 | 17.8 | 7.5 |
| with only Raft and the snapshots' links direct | 3.4 | 5.8 | 8.4 | 8.0 | 14.1 | 6.0 |
| with all of the above, and six workers in place of four | 3.2 | 5.5 | 8.3 | 7.8 | 12.5 | 5.5 |

**Lookups got slower.** A snapshot now reaches the gateway before the stream reaches storage, so a third of the reads wait there for their epoch. Part of the snapshot's gain is only moved.

## What went

Each was switched on and off within one run of 48 s. Commit p50 / p99, as the median over each variant's seconds:

| | with | without | |
|---|---|---|---|
| A head start of 10 ms for sessions that are in a transaction | 44 / 114 | 43 / 125 | Reads' p99 was 65 with it and 56 without. Built in 92a5417, removed in 284023e |
| The oldest cut that will do as a snapshot, so that storage has it already | 44 / 114 | 43 / 116 | Lookups took 8.4 ms either way. The same two commits |
| Sessions in slices of 0.5 ms, in place of 2 | 44 / 114 | 41 / 109 | Sessions are plain tasks again |
| A cut every 2 ms, in place of 1 | 38 / 93 | 39 / 97 | Within the noise, so the rule for the tick stays |
| A fixed gap of 0.5 ms between a switch's packets | 39 / 99 | 39 / 97 | A sixth fewer packets, and no faster |

Pinning threads and huge pages gained nothing in separate runs. Two workers in place of four collapsed.

## What is left is processor time

Of a lone read's 15.5 ms under load, 4.8 are its snapshot, 8.4 its lookup and 0.8 the way to and from the client. The slowest 2% take 20, 27 and 10: everything is slow at once, and on the same few gateways.
Their machines are two thirds busy, and their hosts withhold another tenth. A worker there was runnable and not running for 12 s of every 30.
A quarter of such a machine's work is the tunnel that carries its packets, and a sixth the load generator.

The workers' profile is flat and mostly cache misses, because the generator takes its connections in turn, so each request meets the coldest session.
We left the generator as it is. The largest single item was copying a statement's future of 5.8 KB, which is now half of that.

## A wrong guess

That the order of work on a busy thread matters. It does when a queue is long, and these are short: the thread itself is what waits.
