# A direct line from each gateway to the sequencer

**Problem.** A snapshot went by way of a router, there and back, and so did the news of a commit.
**Decision.** Each gateway process runs the routers' own snapshot rule, in a *proxy*, and is sent the cuts.
**The number.** A read takes 2.2 round trips in place of 3.2. It costs packets: see [half the round trips](half-the-round-trips.md).

## The rule

The proxy is the router's `Snapshots`, unchanged, in a thread of the gateway. So there is one rule of freshness, and one piece of code for it. The way
through the routers remains: it is what a gateway uses when its proxy is silent, and what clusters of more than 64 gateways use.

A journal's leader tells the gateway the index and term that it gave an entry. The gateway acknowledges the commit when it sees

- the **first** cut that covers that index, with the same term, and
- that cut is within the entry's deadline, and of its generation.

That is the routers' verdict rule, applied to the same facts. Anything else is left to the stream, and only the stream says that an attempt is void.

## Options

| | |
|---|---|
| Acknowledge on *any* covering cut within the deadline | Safe, but the epoch is then only an upper bound, and transaction ids, schema changes and the simulator's oracle all want the exact one. Requiring the first cut needs only the one before it, which nearly always has come |
| Leases, so that a snapshot needs no question | They rest on clocks, and a paused machine's clock may stop |
| One proxy for each thread | As many requests as threads. The sequencer's packets are the limit of this design |

## What we had not foreseen

- **The schema.** A statement needs the catalog as of its snapshot, which a gateway learns from its stream. The stream comes by way of a router, so waiting for it
  would have given back what the proxy saves. Each cut therefore names the last epoch that changed the schema. If the gateway has seen that one, it need not wait.
- **A snapshot can be fresher than storage.** The gateway hears of a cut when the routers do, and storage half a round trip later. The read is on its way in that time,
  so on a calm network nothing waits. But a late router or subscriber now shows as a slow lookup, where it used to show as a slow snapshot. The mean lookup rose from 3.1 to 4.5 ms in one pair of runs.
- **Deadlines shrank too far.** They are learned from commits, and commits had become quick. In a crowd, checks then came too late, went void, and taught nothing,
  since only successes were counted: 366 voids in one test. A check that outlasts its deadline now counts as a measurement.
