# Admission: waiting is free, and refusing is not

*The gate has since become [one of several limiters](a-short-run-queue.md), and no longer refuses early.*

An on-sale offers more than any cluster can carry. The danger is collapse: queues grow, claims are held longer, attempts miss their deadlines and are
retried, and less gets done the more is offered.

## The gate

A transaction needs a pass before its first snapshot, and work under way is never held up. Each gateway worker has 256 passes, or as many as it has
lately let in during 100 ms, whichever is more. A pass lapses within a second, so that idle sessions cannot shut the gate. The excess waits for up to a
second, which sits out any pause or failover. Once the queue has stood for that long, the wait is cut to 250 ms and the rest get 40001.

We rejected a controller that steers a rate by observed latency. It needs to know the normal latency, which differs tenfold between one machine and three
zones, and a wrong guess throttles a healthy cluster. The first gate had a fixed 256 (69d932e). By Little's law that would have capped a wide cluster, whose
reads take 20 ms, at 12,800 a second for each worker. Hence the second rule.

The gate does not know which checker a transaction will want. [A window for each checker](a-checker-that-is-behind.md) came later, and can hold up a first claim.

## Four times capacity

`benchmarks/resilience/run.py surge`: 48 journals, 12 subscribers and 2 gateways on one 32-core machine, with the load generator. A steady 4,400 commits/s
on 1,600 connections, then for 8 s a crowd on 16,000 more that brings it to 35,200, with ten reads beside each. Fans give up after a second. The 250 ms runs took turns
with 50 ms runs, and the figures are of the surge's eight seconds. *Stolen* is the processor time that the host took, which explains most differences between runs. *Statements* are reads plus six for each commit.

| patience in overload | stolen, s | 40001s | statements/s | worst second of best | commits/s | worst second of best |
|---|---|---|---|---|---|---|
| 50 ms | 25 | 194,000 | 201,000 | 60% | 19,700 | 70% |
| 50 ms | 9 | 4,000 | 244,000 | 71% | 19,800 | 72% |
| 50 ms | 2 | 11,000 | 269,000 | 88% | 23,300 | 65% |
| 50 ms | 34 | 89,000 | 206,000 | 79% | 18,300 | 79% |
| 50 ms | 5 | 61,000 | 242,000 | 86% | 24,600 | 76% |
| 50 ms | 1 | 14,000 | 257,000 | 86% | 25,500 | 74% |
| **250 ms** | 28 | 800 | 214,000 | 87% | 21,000 | 68% |
| **250 ms** | 8 | 200 | 243,000 | 83% | 20,300 | 73% |
| **250 ms** | 6 | 0 | 257,000 | 86% | 24,500 | 72% |
| 250 ms, 16 a turn | 31 | 1,700 | 224,000 | 87% | 21,000 | 68% |
| 250 ms, 16 a turn | 3 | 3,300 | 239,000 | 85% | 22,500 | 63% |
| 250 ms, 16 a turn | 13 | 1,300 | 233,000 | 84% | 23,700 | 82% |
| 50 ms, 8,000 connections | 1 | 0 | 285,000 | 78% | 19,600 | 83% |

**The processors go to useful work.** Gateways take 12 cores, the load generator 6, storage 4, journals 2 and the rest 2. The surge gets 1.5 to 1.8 times as many statements
done as the 8,800 commits/s that we call capacity, because batches grow with load and a connection has only one statement in flight.

**Commits alone do not stay above 80% of their best second.** They are low in the first second, while queues fill, and later they trade places with reads: a second with few
commits has many reads, presumably because more writers are queueing for seats. Counting both, the worst second is above 80% with 250 ms.

**Refusing early was the one real waste.** A refused client rolls back and returns within milliseconds, so nothing is shed, and three round trips are spent. The gate's width follows
throughput, so it then narrows and refuses more. In the first run above that fed on itself until goodput had fallen by 40%. It happened in one run of six, so three clean runs do not prove that it is gone.
But 17,600 connections are all served in about 130 ms, and a patience above that removed nearly all refusals. A larger crowd will be refused again, at a fifth of the rate.

With 16,000 connections, latency is normal from the fourth second after the last arrival, and with 8,000 from the third, so **the aim of 2 s is missed** with the larger crowd. That
includes the second for which fans go on queueing in the load generator, and the crowd's check that each of its 200,000 orders exists, which follows at once.

## What did not help

- **A few new transactions in each turn of the thread** (b76fbdd), so that work under way never queues behind a crowd. A claim took 30 ms with it and without, and batches were smaller.
- **The newest first**, with 128 passes and a patience of 500 ms: 8,000 commits/s and 13,000 reads, in one run. The oldest starve until their fans hang up, and connect and prepare again.
- **A narrow gate** of 64 or 256 passes: steady commits, but a fifth to a third of the reads, with processors idle, in one run each.
- **No gate** did about as well as ours, in two runs. It stays because it is the only bound on work in progress that does not depend on how many connections clients choose to open.

## Version 0.1

It has no claims, so contention stops it long before the processors do. With a surge from 300 to 2,400 commits/s on 8,000 connections, one run, it made 1,870 a second, sent 130,000 40001s, and its commit p99
went from 19 ms to the second at which fans give up. It used 24 cores for that, as many as we now use for twelve times the commits. Reads kept up.
