# A few base times

**Problem.** The commit path had 426 tuned constants where version 0.2 had 273, and some of its mechanisms had never shown a gain.
**Decision.** Timeouts follow from fifteen base times and bounds from fourteen sizes, one for each purpose. Two mechanisms went, and three more were folded into the shared ones.
**The number.** 255 tuned constants, of which 233 are in the crates that 0.2 has too.

## The count

`scripts/count-constants ede6ae3 HEAD --list` applies one rule to both versions, and names what went and what came.

| | 0.2 | before (3824069) | now |
|---|--:|--:|--:|
| replica selection and flow control | 51 | 51 | 26 |
| the rest of the commit path | 186 | 275 | 166 |
| gateway and placement | 36 | 77 | 46 |
| the gateway's cache | 0 | 23 | 17 |
| tuned, in all | 273 | 426 | 255 |
| tuned, in the crates that both have | 273 | 393 | 233 |
| facts | 17 | 19 | 19 |
| definitions that only share others | 1 | 1 | 169 |

The rule is stricter than [the earlier one](one-way-around-a-slow-peer.md#constants), by which the versions have 290, 422 and 257. It now takes in the cache, and a factor such as the 4 of `4 * STALL`
counts as a number of its own. It leaves out facts that nobody could tune, such as a format's version or a header's width. It still misses a bare factor in a function's code, in both versions.

**Nearly all of the fall is sharing, and not fewer decisions in the code.** There are still as many places that wait or are bounded. But twenty of them that each said "one second" now say which second they mean:
the interval of a renewal, the time that a stream lingers, or the time allowed for one step of a request. Version 0.2 could have been tidied in the same way.

What it buys is that relations which were a matter of luck are now written down. A node has failed after two stalls and a heartbeat. A lease is a renewal and the longest delay. To suit a fleet whose hosts stall
for longer, one changes `STALL`, and elections, the checkers' timeout and the leases of row locks follow.

To share a value, about forty constants had to move, most by a quarter or a factor of two and the bounds on tables and queues by up to four. We did not measure those one by one.
A size that was measured for a reason of its own kept its number, such as the statements in a turn.

## What went

| | its gain | last commit with it |
|---|---|---|
| The cache loaded a small table whole | None was measured. Misses alone warm a table in about a thousand lookups, which a shop with 100 checkouts a second will notice for some seconds | the parent of 0ef9d83 |
| A journal's followers took turns at reporting | It spared the sequencer 22,000 of 79,000 messages a second at the target, which was never shown to make anything faster. It cost a commit 0.3 to 1 ms in simulation, and a timer | the parent of 044c371 |
| The cache's own doubling of bans, its random choice of a replica, and a second formula for the pace of snapshot requests | They are now `Backoff`, `ReplicaSelector` and `Latency::request_spacing` | the parent of 790d13a |

## What stayed

**The budget of packets by cores, and direct links only up to 16 journals.** Together they took the median commit from 75 ms to 54 [on 91 machines](the-price-of-the-shorter-path.md#what-else-filled), on hosts that were also calmer.
Neither had been measured alone. [Both went](too-many-packets.md) once they were.

**The cap on a switch's waits at three round trips.** It is what keeps a wrong budget from slowing a fast network. With four machines on loopback and 300 commits a second, three runs each, taking turns, the medians in ms:

| packets a second allowed | read | commit |
|--:|---|---|
| 1,000,000 | 1.27, 1.47, 1.32 | 3.5, 4.4, 3.8 |
| 1,000 | 1.29, 1.39, 1.45 | 3.5, 4.2, 4.3 |

Without the cap, the small budget would allow each message to wait for 4 ms. We did not run that. The commits' p99 was 7, 12 and 7 ms with the large budget and 21, 14 and 23 with the small one, so a budget that is
twenty times too small may still cost something in the tail.

## Mechanisms

[The earlier table](one-way-around-a-slow-peer.md#what-there-is-then-and-now) has 30 for version 0.2 and 25 since. It left out the two that went, the cache's own ways and the rule for direct links.
Counting those and the switch's cap, there were 31 before this change and 27 after. Two small ones have come since: a router asks only live replicas for [a replay's cuts](losing-a-machine.md), and
[an overloaded thread does not speculate](a-short-run-queue.md#on-32-cores). So it is 29 against 30.

That counts what decides whom to ask or how fast to go. The shorter commit path added six mechanisms of another kind: early slices, the proxy, strides, tentative snapshots, early checks and previews.
**With those there are 35, which is more than in 0.2.** Each has a measured gain in [round trips](half-the-round-trips.md) or [wake-ups](fewer-wake-ups.md).
