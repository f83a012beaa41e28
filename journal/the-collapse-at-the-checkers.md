# The collapse at the checkers

**The problem.** On [99 machines on a bad day](where-the-time-goes.md), a sale of 140,000 commits a second had a median of 90 ms for ten seconds, and then of seconds for over a minute.
**The decision.** No partition moves to a machine that is calm only for the moment. A waiter costs its checker less, and counts for more when the bounds are drawn.
**The number.** Over that day's record of withheld time, partitions move 1.7 times a minute in place of 3.1. **None of this has run on many machines.**

## What happened

The logs had only warnings, so this is pieced together from each host's samples.

1. One of the five checkers' machines had 30 to 45% of its time withheld, and had been relieved. So it had most of the standbys.
2. A second machine lost 36% for one second, and its partitions went to the first. Placement would not have chosen that, so we take it to have been the sequencer's flight to [the heirs](heirs.md).
3. There they filled their threads. Requests waited 70 to 180 ms, more moves followed, locks were lost, and 28,000 attempts a second went void.
4. Meanwhile queues had formed at the contested seats, with about 10,000 waiters at one checker. It stayed at 97% of its thread, with half of the requests that it had served at 47% before.

A refund that is refused holds its seat for a round trip to the checker, and each seat has 19 refunds a second. So once a round trip takes 50 ms, the queues grow for ever, and they are what makes the checker slow.
`contention --ordinary-role --checkers 2 --clients 200000 --seconds 6 --round-trip-micros 45000` shows that state: 659 contested commits a second in place of 23,650 at 8 ms, and twice the messages at the checker.

## The cures

| | what it is for |
|---|---|
| An heir is fled to only if its pings take no more than a quarter longer than the median checker's | Step 2 |
| Placement also compares a machine's mean over 30 s | Step 3, and the moves of any unsettled day |
| Holders are told that they are awaited less often, by 25 µs for each waiter | Step 4. It looked at every waiter 40 times a second, and was second in the profile of that simulation |
| Those far back in a queue are looked at only when the row has changed | Step 4. Every lock that was given back had them all reconsidered |
| A request that has to wait counts four times for placement | Room. The contested seats' checkers took 0.45 of a core where the mean was 0.33 |

Only the second was measured by itself. The first has a test, and the last three follow from the profile and the samples. **Nobody has shown that a cluster now recovers from that state.**

## How eager to move

A small model of placement's rule ran over the withheld time that 82 busy hosts had recorded, by the tenth of a second for 196 s. It drew twelve sets of five machines, with 24 partitions and 35 checkers.

| rule | moves a minute | time withheld from a partition |
|---|--:|--:|
| Never move | 0 | 14.2% |
| As it was | 3.1 | 9.4% |
| **The new machine's mean over 30 s must be far better too** | 1.7 | 9.8% |
| That, and 5 or 10 s between moves | 1.7, 1.6 | 10.0%, 10.1% |
| That, and the old machine's mean over 3 s must be starved | 1.2 | 10.1% |
| That, with three times the lateness in place of twice | 1.2 | 10.5% |

The last two rules would delay the relief of a machine that has suddenly gone bad. The model does not know that work draws stolen time to a machine, which it did on that day.

## Readers' snapshots leave the routers

The routers had 30,000 packets a second on that day, 21,000 of them with gateways, and their threads were three quarters full. Three spares of the sequencer were idle.
A spare now relays the snapshots of gateways that only read, by the routers' own code. Gateways reach it directly, so a request also skips its switch's round for reads, which held it for 2.8 ms. Routers still relay where there is no spare, or none is prompt.

On sixteen hosts over loopback, with nine gateways and one spare, the routers' rounds of snapshots fell from 355 in 5 s to 43. That trial also showed that `upgrade` failed in any cluster with a spare, which never heard of a new topology. A spare now asks for it.

The buyers' gateways could have relayed without any further request to the sequencer, but they are near their own limit of packets.
