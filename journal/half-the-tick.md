# Half the tick

**The problem.** In the target's layout a cut came every 5 ms, because `Topology::tick` allowed a router 100 µs for each of its 50 stores. A verdict and a snapshot each wait for part of a tick.
**The decision.** The tick there is 3.6 ms, and answers to requests for snapshots share the cuts' packets.
**The number.** In the simulator that takes a commit's p99 from 46.6 ms to 45.3, **which is only 3%,** for 2% more packets at a follower and 6% at the leader. Half the tick alone gave 41.4, for four fifths more at a follower. None of it has been compared on real machines.

## The first figure was wrong

The simulator had said that half the tick takes the commits' p99 from 103 ms to 79. But its fans never earned [a pass](the-pass.md), so each asked for four snapshots where a real one asks for one.
Each thread also learned alone, fans prepared their first statements in the middle of the sale, and the slowest waited for a connection. With those mended the p99 is 47 ms, and half the tick gains a tenth.

Its count of packets lacked TCP's acknowledgements. It now adds one for every second packet that goes unanswered on a direct link.

## Each step

From `contention --ordinary-role --gateways 23 --buyers 23 --threads 1 --stores 36 --scale 20 --clients 40000 --seconds 3`, once each, with the times set by hand. Each row has those above it.

| | commit p50 / p99, ms | refusal p99 | packets a second: follower | leader | router |
|---|---|--:|--:|--:|--:|
| A tick of 5 ms | 26.6 / 46.6 | 43.8 | 19,000 | 15,900 | 9,900 |
| 2.5 ms | 23.0 / 41.4 | 39.4 | 33,800 | 22,300 | 13,300 |
| Every answer shares a cut's packet | 23.8 / 42.4 | 39.7 | 25,700 | 22,200 | 13,200 |
| The oldest fresh cut is the snapshot | 23.8 / 42.0 | 39.3 | 25,700 | 22,200 | 13,200 |
| Routers report once for each cut, not twice | 24.1 / 42.6 | 39.7 | 25,800 | 18,600 | 12,600 |
| In place of the last row, a tick of 3.2 ms | 24.8 / 42.9 | 40.8 | 20,700 | 19,200 | 11,800 |
| As built: 3.6 ms, reports once for each cut, and the changes for a stalled follower. It alone has `--stores 300`, from which its tick follows | 25.8 / 45.3 | 42.6 | 19,300 | 16,800 | 11,800 |

- **An answer that travels alone costs two packets,** since the cut that follows it draws an acknowledgement. With the answer in the cut's packet, and the next request sent as that arrives, a gateway costs a follower two packets for each cut.
  So each listener adds 125 µs to the least tick, and as many are answered at once as the tick then has room for. With 40 buying gateways, as on [the bad day](where-the-time-goes.md), that holds them to 16,000 a second, where a follower had 32,000 in all.
- **An answer that waits for a cut would make the snapshot needlessly new,** and the next lookups would wait for the stream. So the snapshot is the oldest cut that the replies allow. With starved routers that gave 25.7 / 60.4 ms in place of 26.1 / 60.9.
- **The tick is longer than the sequencer needs,** because real routers were at three quarters of their thread with 22,000 batches a second. It allows them 60 µs for each store and 70 for each machine, whose stores now share a router.
- Neither batches on the beat nor journals' batches 1.25 ms apart made a difference of more than 0.8 ms.

## A follower that stalls

A snapshot needs both followers or the leader, and a request went to the leader only after 10 ms. Now it does as soon as one follower has pushed two cuts and the other none.
With `--bad-day --starved-roles sequencer --seed 3` and no placement, that took commits from 26.1 / 51.1 ms to 25.6 / 48.6.

The same run showed the leader with 35,000 packets a second, with the change or without, since all gateways had chosen it in place of a starved follower. A gateway that leans on the leader now asks half as often.
That and a tick of 2.9 ms gave 25,500 packets, and 28.0 / 51.7 ms. The simulator has no knee, so it shows only the price.

## Losing the leader, or a checkers' machine

With `--placement --seconds 6`, once each. The simulator's processors cost nothing, so it cannot show how long a real cluster takes to work off the backlog.

| fault | the requests that took over 100 ms arrived within | errors |
|---|--:|---|
| `--kill-leader` | 0.20 s | None |
| `--checker-fault cut` | 0.24 s | Five transactions lost their locks, and were repeated |

Without its third replica, the new leader had 25,900 packets a second over that run. A leader that is starved still holds up every verdict until it moves, which it does only from a quarter of its time withheld.

## Not built

| | why not |
|---|---|
| The followers take turns at pushing cuts | With acknowledgements it needs as many packets, and each cut has only one way to come |
| Spares fan the cuts out | It adds a hop to every verdict, which is more than the tick gains |
| One shared message for a machine's stores | Their batches already share a packet, and a process would have to divide it again |
