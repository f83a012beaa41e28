# Cut links: going around by way of a third machine

When two live machines cannot reach each other, everyone else still hears both, so nobody is replaced. Routers and storage
have twins to turn to. A checker and the leader of a Raft group have none. On real processes a gateway that was cut from a
checker committed nothing for as long as the cut lasted, 7.4 s at the longest.

We took that for the last such case, since routers had already been given two cures of their own: polling the sequencer's
followers for cuts, and having them pass reports on. Then the simulator got a scenario, `cut-link`, which cuts one link, one way or
both, and wants every gateway to commit within a second. **Two thirds of the seeds failed.** Its clusters have three to five
machines, and its transactions touch every checker.

## The options

| option | why not |
|---|---|
| Unseat a checker that a gateway complains of | One sick gateway could start generation after generation, each voiding everybody's attempts. On three machines the seat may have nowhere better to go |
| Let the gateway refuse its clients, so that they go elsewhere | Not every client has a second address. Both ends would have to give up, and it does nothing for routers |
| Let a machine's switch route around a dead trunk | It would cover every pair of roles at the cost of one heartbeat, and may be the better home in the end. But the simulator does not run the switch, so the rarest path would be the least tested |
| **Let the asker find a relay** | Built: `protocol::Scout` and `Detours` |

A peer that does not answer is pinged, after 50 to 100 ms, and from 50 ms later also through the replicas of a Raft group. Those are on
three machines, so one is at neither end. Whoever is asked answers the way that the question came. While all is well, it costs a gateway
one hash lookup for each question and answer, and a router ten pings a second.

## What each step bought

| | seeds with a gap over 1 s |
|---|---|
| Before | 200 of 300 |
| Gateways go around, to checkers and to journals' leaders | 26 of 1,000 |
| Routers too, to the sequencer's leader, in place of their two cures | 3 of 1,500 |
| A request for a snapshot tries every router before any again | 0 of 4,000 |

Of those 4,000, the longest gap at any gateway was under 100 ms in 28%, under 300 in 90%, and over 600 in one.
On real processes, six cut links gave gaps of at most 196 ms at the gateways that were recorded, which leave out one end of each cut.

The old cures had failed on links that were cut *one way*. A router that still heard cuts believed that it was heard. When the
leader at last stopped sending, its reports were passed on, so the cuts came again, and it stopped passing them on. That is why only an
answer counts as a sign of life.

## What is left

Raft's own messages take no detour, so a follower that is cut from its leader falls behind, and its group has no replica to spare.
