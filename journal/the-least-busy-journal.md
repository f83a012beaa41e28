# A write set goes to the least busy journal

**The problem.** A gateway's thread compared backlogs only between two leaders on its own machine. With one leader there, as on the 99 machines of the wide run, it left a journal only once that was overdue, or at a review four times a second.
It also probed two strangers every 25 ms, so no idle journal ever dozed.
**The decision.** Each answer of a journal has its *delay*. A thread compares the journal in use with one standing alternative at every append, wherever that is led.
**The number.** A journal whose syncs slow by 5 ms over 100 ms has lost over nine tenths of its appends by then. A stall of 40 ms catches 4 to 13% of the appends that are made meanwhile.

## What is compared

| part of a journal's cost | who measures it | what it shows |
|---|---|---|
| The delay: from when a batch was due until it is durable | The leader, as an average over about 25 ms | A queue, a slow disk, starved followers |
| The way to the leader and back | The gateway. The answer says how long the leader held the request | Distance, and a starved host |
| For how long the oldest append has had no position, or no answer since it got one | The gateway | A stall, while it lasts |

The wait for a beat is no part of the delay, and nor is the number of appends. So a journal at work looks no worse than an idle one. [Counting appends](the-last-waits-of-a-checkout.md#the-less-busy-of-two-journals) had made two take turns.

An idle journal has no delay to report. If it is asked three times while its last sample is over 100 ms old, it makes an empty batch, which no cut covers for its own sake. So no client has to find out whether a slow journal has recovered.

The alternative takes over if it is cheaper by a third and a millisecond. Every 100 ms, a tie goes to the leader on the gateway's own machine whose shift it is. It takes half that margin to count as tied, so that noise moves nobody back and forth.

## Whom a thread probes

It probes the leaders on its machine and its alternative. It tries strangers only while one of its two costs over 10 ms, and otherwise once in 2.5 s. So a buying gateway has one further peer for each thread, and other journals doze.

## What it gained

[The test](../crates/verify/simulator/tests/least_busy.rs) has one thread with 1,500 commits a second, and four journals. It stalls the journal in use five times for 40 ms.

| leaders on the gateway's machine | caught by a stall of the leader | … of both followers | changes of journal in 2 s of calm |
|---|--:|--:|--:|
| two | 7% | 11% | 2 |
| one | 4% | 9% | 0 |
| none | 9% | 13% | 1 |

The first version timed a stall only from the append and its patience. It caught 13 to 32%. The leader says when it has put an entry in a batch, and timing from there gave the figures above.

The sale itself gains little. These are from `contention --ordinary-role --local-journals 1`, once each, with builds that were twenty minutes apart:

| | before | after |
|---|---|---|
| `--bad-day --starved-roles journal`: commit p50 / p99, ms | 44.9 / 88.1 | 46.1 / 86.2 |
| … messages for each commit, between replicas and to routers | 4.67, 4.00 | 4.06, 3.25 |
| Round trips of 20 ms and `--rate 6000`: commit p50 / p99 | 182 / 254 | 182 / 264 |

On so slow a network every journal costs over 10 ms, so strangers are always probed, and make empty batches.

## A probe waits for no batch

A probe used to be answered once every batch under way was durable, since that wait was the only measure of a journal. A thread that has queued for a row may know no journal to be awake when its turn comes, and then waits for that answer with the row locked.
From version 10 on a probe is answered at once, unless its gateway has appends there. The delay in the answer allows for a batch that is overdue.

`count-round-trips` had given a contested row's hold as 4.8 round trips before this, against 3.2 for 0.4.1. We think that this wait was the cause, but the simulator did not show that regression, and runs beside builds were too noisy to tell.

## What was not built

- **Sending a caught entry to a second journal.** Both copies could commit, unless every router remembered each attempt until its deadline. That would change the verdict rule for a tenth of the appends in a stall.
- **Three journals sampled for each append.** A sample is a probe, and packets are what a buying gateway lacks.
- **Leaders that follow the buyers.** A journal beside a reading gateway stays idle while the others are calm, and then costs next to nothing.

Below cluster version 10 journals report nothing. A thread then goes by stalls alone, measured against its own usual latency.
