# The collapse at the checkers

**The problem.** On [99 machines on a bad day](where-the-time-goes.md), a sale of 140,000 commits a second had a median of 90 ms for ten seconds, and then of seconds for over a minute.
The next run [collapsed again](#the-second-collapse), after a stall of storage.
**The decision.** No partition moves to a machine that is calm only for the moment. A checker keeps its turns short, and its partitions in a crowd. While it is behind it asks for no previews, and gateways send it less. `plan` gives it half the load.
**The number.** In the simulator, with the busiest checker 71% full, the p99 is [back within 100 ms](#recovering) 0.5, 2 and 4 s after stalls of 0.5, 1 and 2 s. The figures for these cures are all simulated.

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
- **Patience.** While any checker is behind with its own work, a silent one keeps its partitions for longer, and none flees. So a checker that dies in a crowd is replaced later.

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

**That table shows less than we thought.** Its warm-up ran at the whole rate before any bounds were drawn. With 2.3 µs and no stall at all, the sale had collapsed before the measuring began. So it shows how a collapsed sale fares, and not what a stall does.

Two things were changed when the cures were merged. A turn also takes a sixteenth of all that wait, or turns that are long for another reason would take ever fewer. And patience lasts half a second, since a whole one broke the promise that commits resume within a second.

## Room

With 24 partitions the checkers were 60 to 74% full at 147,000 a second. About 15 points of that do not depend on the load. So `plan` now gives a partition 3,125 commits a second, which we reckon fills it to 45% at most.
For 150,000 that is 48 partitions, on eight machines of 8 cores in place of five.

## Recovering

The warm-up now has 40% of the rate, and the report has a line for each second. With short turns alone, a stall of a second left the hot event's checker full, and the others half idle.
Its seats had queues. Each waiter costs previews, news and further requests, those keep the round trip long, and a long round trip keeps the queues. Only new bounds ended that, and in some runs they made it worse.

| change | why |
|---|---|
| *No previews* while a checker is behind, and holders are told a quarter as often that they are awaited | Previews and the requests for them are over a quarter of what a hot checker sends. They save a waiter one hop, which is less than the backlog costs it |
| *A narrow window.* Congestion cuts a thread's eight least permits too, down to one | In the real cluster about 128 threads have eight each, which is some 100 ms of a checker's work |
| *Paced pings,* one in 50 ms while the window is cut back | A request that waits for its row keeps its permit for that long. Pings were a fifth of the hot checker's messages |
| *Trusted bounds.* In a crowd, bounds that carried the load in the last 10 s move only to take 70% off the busiest | A move in a crowd voided attempts, and then filled two checkers in place of one |
| A ping when a request has been unread for 25 ms | Only a full window asked whether its checker was behind. A real thread sends each checker 60 first lock requests a second, so we reckon that its window never filled at the 53 ms of the collapse |
| A permit for the checks of a transaction that has locked nothing | Inserts and deltas had none |

Each row below is one run of `contention --ordinary-role --checkers 4 --placement --clients 200000 --all-threads 20 --message-micros 1.6 --storage-stall-millis 1000`, with changes switched off in one experimental build. All have short turns.
The sale makes 142,000 commits a second, and fills the busiest checker to 71%. The times are from the stall's end to the first second whose arrivals have a p99 within 100 ms.

| | with only this, s | with all but this, s |
|---|--:|--:|
| None of them | 5 | |
| No previews | **2** | 5 |
| A narrow window | 6 | 2 |
| Paced pings | 5 | 3 |
| Trusted bounds | **over 8** | 2 |
| All of them | 2 | |

**Dropping the previews is most of the gain,** and the model flatters it, since it charges a preview as much as a check. Without any change, commits stayed at 114,000 to 128,000 for three seconds, and two redrawings of the bounds ended that. With all, none of those seconds had under 140,000.

**Trusted bounds are harmful by themselves,** and gain nothing beside the others here. They are kept for an earlier pair of runs with 1.7 µs and four threads, in which new bounds in the crowd spread it to a second checker and then to all. That is weak evidence.
The narrow window likewise showed its worth only with four threads. There, with fixed bounds, it turned a standing p99 of 2.4 s into one of 0.3 s and falling.

The last two changes do nothing for this sale, whose crowd fills every window at once. The ping has only a unit test. The permit has a simulated one: beside a thousand inserting clients, a lock takes 6.5 ms in place of 107, for 3% fewer inserts.

With all changes:

| busiest checker | stall, s | back after, s | errors |
|---|--:|--:|---|
| 71% | 0.5 | 0.5 | none |
| 71% | 1 | 2 | none |
| 71% | 2 | 4 | 1,863 simulated requests got 40001 during the stall, and were repeated |
| 76% | 1 | 3 | none |
| About 55%, on a bad day, with previews still on | 1 | 1, and 2 without the changes | none |

### What did not help

- **Cutting the thread's own limiter** when any checker is behind. The hot checker stayed full, and others' transactions were refused as overloaded.
- **A wide window,** of 64 and all that came back in 100 ms. Queues for seats grew without end, and commits fell to 95,000.
- **Calling a checker behind only from turns of 8 ms,** with a gentler cut. It drained more slowly.
- **Speculating although held back.** It made no difference.
- **[Permits that rest](patches/resting-permits.patch),** so that a window can be narrower than one. With 32 threads that recovered in 3 s, but dropping the previews took 1, and together they did no better.

### What is left

1. A backlog takes at least its stall's length, times the load over the room that is left. That is 11 s for a stall of 2 s at 85%. Refusing would not shorten it, since clients come straight back. So only room keeps that case within 5 s, and we did not run it.
2. Each thread may always have one first request at each checker. Far more than 128 writers' threads are a crowd even so.
3. On the real machines the stream was also held up in the checkers' switch, which the simulator does not model. Nor does it have storage that is short of time.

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
