# A short run queue

**Problem.** At four times capacity, commits fell from second to second while reads rose. A gateway's thread let in a tenth of a second's work, and a checkout stood in that queue a dozen times while it held its seats.
**Decision.** One kind of limiter replaces the gate and the checkers' windows. Writers, readers and logins each have their own, and new transactions start only as far as the statements of those under way leave room in a turn of the thread.
**The number.** With 4,000 clients on three threads, commit p99 is 158 to 192 ms in place of 660, for 13% less throughput. In a surge the worst second has 75 to 93% of the best, where 0.2 has 82 to 84%, so **the aim of 85% is met in two runs of three, and with fewer commits than 0.2 makes.**

## Why commits fell

The surge of [the earlier page](admission.md), on 32 cores with 16 gateway threads: 4,400 commits/s, then 35,200 for six seconds, with ten reads beside each, on 17,600 connections. That machine kept every p99
within 100 ms at 5,400 and not at 7,300, so this is five or six times its capacity. One run for each row, on fresh data, with one experimental build whose settings were changed between runs:

| new transactions in each turn | thousands of commits in each second | worst of best | reads/s |
|---|---|--:|--:|
| any number, one queue, early refusals (as in 0.2) | 14.5, 13.9, 6.4, 9.1, 7.8, 7.8 | 44% | 97,000 |
| any number, a queue for each class | 16.1, 18.3, 14.3, 11.8, 8.4, 10.3 | 46% | 111,000 |
| 48 of each class | 18.4, 13.4, 10.8, 9.1, 11.4, 8.5 | 46% | 111,000 |
| 32, one queue | 18.7, 20.0, 17.5, 10.8, 8.9, 9.8 | 44% | 75,000 |
| 16 of each class | 20.4, 16.7, 14.7, 12.5, 14.3, 7.9 | 39% | 80,000 |
| **6 of each class** | 18.8, 21.1, 17.3, 17.2, 18.5, 18.0 | **82%** | 47,000 |

Our explanation, which fits these figures but was not traced: a transaction lasts a fixed number of turns, so by Little's law the number that hold locks is that number, times the writers started in a turn, times
the threads. With 16 or more in a turn that exceeds the 2,000 contested pairs of seats. Their queues then grow until most writers' connections are in them. How many readers start does not come into it.

So writers must be few. But six in a turn would make poor batches of single inserts, and would be too many for transactions of thirty statements. The limiter therefore counts *statements*: 32 in a turn, of which those under way
take what they need, and newcomers get the rest, or at least one. For the on-sale that is about nine writers. Readers get 64.

## What it costs

Closed loops of `peak` on six cores with three gateway threads, two runs each, taking turns. Readers had 32 in a turn here, and were given 64 because of these figures.

| clients | commits/s without | with | commit p99 without | with | read p99 without | with |
|--:|---|---|---|---|---|---|
| 250 | 2,323, 2,018 | 2,046, 1,924 | 65, 76 | 80, 86 | 21, 26 | 25, 28 |
| 1,000 | 2,797, 3,003 | 2,611, 2,676 | 163, 183 | 122, 131 | 50, 53 | 62, 69 |
| 4,000 | 3,336, 3,316 | 2,898, 2,850 | 661, 671 | 192, 158 | 122, 120 | 213, 200 |

A long queue makes large batches, in every role, so a saturated gateway gets 5 to 14% less done. A thread that has fewer than 32 statements ready at once is not affected.

## Against 0.2

`run.py surge --gateways 1 --journals 1 --subscribers 3 --rate 1200 --seconds 6 --connections 400 --surge-connections 2400`, on six cores: 9,600 commits/s are offered, with ten reads beside each. That is three to six times
what those cores carry within 100 ms, which varied with their host. Three runs each, taking turns, on fresh data. Every audit was clean. The new build was compiled incrementally, which costs it some speed.

| | commits/s | worst second of best | reads/s | a claim takes, ms | commit p99 is normal after |
|---|---|---|---|---|---|
| 0.2 | 6,339, 5,842, 6,029 | 84, 84, 82% | 22,000, 19,700, 20,200 | 14, 14, 15 | 2, 2, 2 s |
| a4a5eda | 3,764, 4,221, 3,556 | 93, 75, 89% | 26,400, 28,900, 24,300 | 6, 6, 7 | 2, 2, 2 s |

The new build gives more of the thread to reads, about seven for each commit where 0.2 gives three, and gets an eighth less done in all. At this size the queues for seats never overflow, so it pays the price and shows
little of the gain. On 32 cores, where 0.2's rules lost half of their commits, [the limiter alone was not enough](#on-32-cores). If commits should count for more in a surge, `READS_PER_STATEMENT` is the share.

## On 32 cores

`run.py surge --gateways 2 --journals 2 --subscribers 6 --events 200 --connections 1600 --rate 6000 --seconds 6 --surge-connections 14000` offers 48,000 commits a second, which is three to four times
what the machine makes flat out. Five runs in this order, of one experimental build, on fresh data. Every audit was clean.

| | thousands of commits in each second | worst of best | reads/s | normal after | the host took |
|---|---|--:|--:|--:|--:|
| the limiter alone | 9.9, 11.9, 11.1, 5.8, 4.7, 5.5 | 39% | 88,000 | 3 s | 73 s |
| with half as many readers in a turn | 15.7, 15.3, 10.5, 10.6, 9.4, 7.4 | 47% | 85,000 | 3 s | 69 s |
| the limiter alone | 14.5, 15.3, 13.5, 11.3, 10.2, 9.4 | 62% | 121,000 | 3 s | 21 s |
| **with no tentative snapshots, and no check beside a first lock** | 13.9, 15.6, 16.2, 14.7, 15.9, 14.0 | **86%** | 102,000 | 2 s | 20 s |
| the limiter alone | 13.0, 14.2, 13.4, 13.2, 12.2, 10.3 | 72% | 102,000 | 2 s | 37 s |

So the limiter alone misses the aim on a large machine. Speculation on a first statement seems to be what tips the queues for seats over: it saves a round trip, but a contested row then costs a check that is often given back, and
sometimes a second run of the statement. We did not trace that.

A transaction that has waited more than 100 ms for admission therefore no longer speculates. It is past any limit on latency anyway, so a cluster that keeps up is not affected.
**That rests on one run, in which speculation was off for everybody.** The rule as it ships has been run only on six cores of an overloaded machine. There its five surges had 1 to 37%, and four without it had 4 to 81%.
In most of them the host withheld so much time that even the steady load was too much. It needs three runs on a quiet machine.

## Why `hot` is slower than in 0.2

A closed loop of 1,024 clients on six cores, three runs each, taking turns. The host's speed varied twofold, so this is the gateway's processor time over the load generator's, which does the same work in every run:

| 0.2 | now | with no limit for each turn | with no speculation and no early checks |
|---|---|---|---|
| 2.31, 2.31, 2.26 | 2.80, 2.67, 2.57 | 2.56, 2.67, 2.52 | 2.60, 2.62, 2.52 |

A commit costs the gateway 17% more. The limiter and speculation each account for about four of those points, which is within the noise. The cache makes no difference. The rest is the cost of each statement, and its profile is flat.
The checker grants 3.2 checks for each commit where it granted one, and takes about a sixth more time for it.

## The limiter for each checker

It is the same type, with the checker's own word that it is behind as its signal. `contention --seconds 6 --round-trip-micros 4500 --message-micros 3 --frozen-percent 1 --seed 1` offers 150,000 commits/s to a checker that
cannot take them. With the limiter 106,500 commit, and without it none.

## What did not help

- **Long turns while few transactions wait for row locks** (8757da8, removed in 1d583a1). It allowed up to ten times as many statements, and halved that whenever a third of the writers stood in a queue. Flat out it gained nothing
  beyond the noise. In surges on six cores it made 2,778 and 2,680 commits a second, against 3,640 and 4,404, with as many reads. A checkout needs a dozen turns and a read two, so long turns favour readers.
- **Refusing early** (0.2 did, after 250 ms). A fan who gives up connects again, and a login with its thirteen prepared statements passes admission fourteen times. One refusal among those loses the connection, which is
  probably why commits fell to nothing in four runs at about ten times capacity. With a plain wait of a second they went on, in waves, in one run. Logins now wait apart, and nobody is refused before a second.
- **The newest first, once the oldest has waited half a second** (74f33a5). Those at the bottom starve, hang up and connect again. With 8,000 connections on four threads, it made 4,900 commits/s, or 5,800 with no limit for each turn and far more reads, where
  0.2's rules made 7,600. And 16,000 connections that opened at once on two threads never all got in, which we did not try under other rules.
- **One limit on permits for all classes, served in turn.** Reads fell to a fifth when the load generator was slow, we think because its writers held all the permits.

## Wrong guesses

- **That a few new transactions in each turn do not help.** The earlier page says so, of 16. So does the table above. It took 6.
- **That two surges could share their data.** The second begins with seats that the first has sold, so its first seconds show half the commits. The benchmark now loads afresh.

## What is left

If a gateway's queue for one class is longer than a second, clients with a time limit of a second get little done, and connections that are being opened may be refused again and again. A pool
should open its connections gradually, and have no more of them than the cluster can serve in its time limit.
