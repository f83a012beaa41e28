# A write set goes to the least busy journal

**The problem.** A gateway's thread compared backlogs only between two leaders on its own machine. With one leader there, as on the 99 machines of the wide run, it left a journal only once that was overdue, or at a review four times a second.
It also probed two strangers every 25 ms, so no idle journal ever dozed.
**The decision.** Each answer of a journal has its *delay*. A thread compares the journal in use with one standing alternative at every append, wherever that is led.
**The number.** A journal whose syncs slow by 5 ms over 100 ms has lost over nine tenths of its appends by then. A stall of 40 ms catches 7 to 13% of the appends that are made meanwhile.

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
| two | 7% | 10% | 1, at the shift |
| one | 11% | 12% | 0 |
| none | 13% | 7% | 1, at the shift |

The first version timed a stall only from the append and its patience. It caught 13 to 32%. The leader says when it has put an entry in a batch, and timing from there gave the figures above.

## What was not built

- **Sending a caught entry to a second journal.** Both copies could commit, unless every router remembered each attempt until its deadline. That would change the verdict rule for a tenth of the appends in a stall.
- **Three journals sampled for each append.** A sample is a probe, and packets are what a buying gateway lacks.
- **Leaders that follow the buyers.** A journal beside a reading gateway stays idle while the others are calm, and then costs next to nothing.

Below cluster version 10 journals report nothing. A thread then goes by stalls alone, measured against its own usual latency.
