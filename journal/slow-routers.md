# Going around a router that is only slow

*Trials have since given way to [one replica selector](one-way-around-a-slow-peer.md). Races went too, and [came back](a-beat-for-each-link.md#a-starved-router).*

## The problem

On 91 machines a fifth were [starved](starved-machines.md) at any moment: never silent, but 3 to 8 ms slower for each message. A snapshot took 16 ms,
where two round trips would be 9, and receipts were late too. A subscriber left its home router only after 10 ms of *silence*. A checkout depends on
about seven streams, so one slow router in twelve is in half of all checkouts.

## Streams: a short race, now and then

About once in 256 cuts a stream opens a second session at the twin, and notes when each of 16 epochs arrives from each. The twin takes over if it is 2 ms
earlier in most of them. Home takes the stream back once it is within 1 ms. The winner is already streaming, and batches are taken from whichever is
ahead, so a move leaves no gap. At a tick of 2.5 ms, a router that has become slow is left within a second.

We count cuts and not time, so races add 7% to the batches at any tick, and an idle cluster is not woken for them. A twin that slows down under the extra load
loses races, so it sheds subscribers again. These were reasoned and not built:

- **Both streams, always.** No delay at all, but twice the batches, and those are the main cost of width.
- **Pings.** They miss a router that is quick to answer and late in getting cuts or slices.
- **Routers report their own lateness.** That misses the way to the subscriber, and needs clocks that agree.

## Snapshots: whoever overtakes

Snapshots already went to the router that serves the stream, so races alone mend most of them. They do not help where both twins are starved. With a fifth
starved, one of six shards is in that state 22% of the time. So one request in 32 is also sent to a router drawn at random. One that answers ahead of
a request that left 2 ms earlier is asked from then on. Each thread draws for itself and stays with any router that is good enough, so they do not all
run to the best. The copy is an ordinary request, and the rule for tickets is unchanged.

After a second without a copy, a thread goes back to its stream's router. We first went back as soon as nothing was in flight. But a quick answer
often leaves nothing in flight, so it undid the very move that it had earned.

## Measured

`contention --seconds 12 --reads 20000 --starved-routers N`, with 8 routers and a round trip of 3 ms. Each cell has seeds 1, 2 and 3, in milliseconds. The seed picks
the routers. There are only four gateways, so a router may serve none. With two starved, seed 1 picks both twins of a shard.

| starved | | commit p50 | commit p99 | read p50 | read p99 |
|---|---|---|---|---|---|
| none | before | 37.8, 37.8, 37.8 | 63.5, 64.1, 63.6 | 11.1, 11.1, 11.1 | 13.1, 13.2, 13.1 |
| | after | 37.8, 37.6, 37.7 | 63.6, 63.5, 63.0 | 11.1, 11.0, 11.1 | 13.2, 12.9, 13.2 |
| one router | before | 38.8, 37.9, 37.9 | 68.8, 70.0, 63.8 | 11.6, 11.1, 11.2 | 27.0, 13.2, 13.3 |
| | after | 37.8, 37.8, 37.9 | 63.7, 64.1, 63.8 | 11.0, 11.0, 11.3 | 13.0, 13.0, 13.3 |
| two routers | before | 44.1, 38.0, 39.0 | 78.9, 70.1, 69.1 | 12.1, 11.2, 11.6 | 26.8, 13.4, 27.1 |
| | after | 43.8, 38.2, 38.0 | 76.2, 64.6, 63.7 | 11.9, 11.3, 11.2 | 17.7, 13.4, 13.2 |
| and a fifth of the other servers | before | 52.4, 43.6, 43.0 | 90.7, 80.0, 77.5 | 13.5, 12.0, 11.6 | 28.5, 15.4, 26.9 |
| | after | 51.5, 43.4, 40.3 | 87.2, 74.0, 69.1 | 13.1, 11.9, 11.2 | 21.4, 16.6, 13.3 |

One starved router of a pair now costs next to nothing. Two of one pair still cost commits 6 ms, and 13 at p99: only a third router in the shard would mend that.
In that case races alone left the read p99 at 26.7, and the copies took it to 18.0 (both at a tick of 4 ms).

Simulated routers have endless processor time. A real twin that takes all of a shard's streams has twice the sending to do, and we have not measured that.

## Shorter waits for company

A gateway's thread and a router each space their requests for snapshots by a quarter of the usual answer. We tried an eighth, with nothing starved and a tick of 4 ms.
These are means of three seeds.

| an eighth at | commit p50 | read p50 | requests to routers, for each commit | messages to the sequencer, for each commit |
|---|--:|--:|--:|--:|
| neither | 38.9 | 11.0 | 0.89 | 4.2 |
| gateways | 38.3 | 10.7 | 1.41 | 5.6 |
| routers | 38.8 | 10.9 | 0.90 | 4.3 |
| both | 38.1 | 10.5 | 1.42 | 5.9 |

That is 0.8 ms for 60% more requests. A router's askers are mostly on different machines, so the switch would seldom put two in one packet, and the simulator
charges nothing for packets. We kept the quarters.
