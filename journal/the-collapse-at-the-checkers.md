# The collapse at the checkers

**The problem.** On [99 machines on a bad day](where-the-time-goes.md), a sale of 140,000 commits a second had a median of 90 ms for ten seconds, and then of seconds for over a minute.
**The decision.** No partition moves to a machine that is calm only for the moment. A waiter costs its checker less, and counts for more when the bounds are drawn.
**The number.** Over that day's record of withheld time, partitions move 1.7 times a minute in place of 3.1. **The next run collapsed again, for another reason,** which has [its own cure](#the-second-collapse).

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

Only the second was measured by itself. The first has a test, and the last three follow from the profile and the samples. They were not enough.

## The second collapse

With those cures, 124 machines made 147,000 commits a second for 50 s, with the checkers at 60 to 74% of their threads. Then storage stalled briefly.

1. The crowd reached the checkers at once. For four seconds the cluster still made about 120,000 a second, with queues.
2. The sequencer then took a partition from a checker, and did so five more times in five seconds. Placement had proposed none of those moves.
3. With the first, commits fell to 21,000 a second and voids rose to 138,000. Each heir met the same crowd, and all the retries.

The simulator shows the same, and why. **A checker's turn takes every request that has gathered.** In a crowd that lasts over 250 ms, in which it applies no stream and sends no report, so the sequencer takes it for dead.
It does say when it is behind with its own work, but that excuses it only if a report comes.

There are two cures.

- **Short turns.** Gateways' requests wait in order, and a turn takes about 10 ms of them. The stream, pings and renewals go first.
- **Patience.** While any checker is behind with its own work, a silent one keeps its partitions for a second more, and none flees. So a checker that dies in a crowd is replaced a second later.

These are commits a second of 138,000 offered, with the number of new generations in brackets. Each is one run of `contention --ordinary-role --checkers 4 --placement --clients 400000 --seconds 10 --message-micros M --storage-stall-millis S`, with the model below.

| M, S | neither | short turns | patience | both |
|---|--:|--:|--:|--:|
| 2.1 µs, 1,200 ms | 116,600 (2) | 112,900 (2) | 116,600 (2) | 112,900 (2) |
| 2.3, 500 | **19,500 (46)** | 109,500 (3) | 104,700 (3) | 109,500 (3) |
| 2.3, 1,200 | **10,900 (47)** | 104,500 (1) | 100,900 (2) | 104,500 (1) |
| 2.6, 500 | 47,800 (3) | 76,400 (2) | 47,800 (3) | 76,400 (2) |

Either cure ends the churn, and patience adds nothing to short turns here. It is kept because real turns also spend time on reading their sockets, which the bound does not limit.

**It degrades, and does not recover.** No run with short turns got back within 100 ms in its ten seconds, and p99s were of 5 to 9 s. Checkers that are so nearly full cannot work off a backlog.
Some transactions also fail as too old, since their snapshots outlast the checkers' history.

**The model matters.** It used to charge a request's whole cost on its arrival, which no bound on a turn can put off. Short turns then cured one collapse of four. It now charges a fifth of that on arrival and the rest with the answers, which is a guess.

What is left, in order:

1. Room. At 150,000 a second the checkers should be under half full, so the layout needs more partitions. The busiest in that run had few waits for rows, so counting a wait four times may be too much.
2. Only first lock requests wait for a checker's permit. Checks do not, so nothing bounds those in flight.
3. In the simulator placement redrew the bounds in the middle of the crowd, just before the churn began. A rule against that could not be tried, since simulated checkers report no processor time.
4. On the real machines the stream was also held up in the checkers' switch, which the simulator does not model.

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
