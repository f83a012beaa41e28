# Room at the checkers

**The problem.** In [the wide run](the-wide-run.md) only the checkers' waits grew much with the rate. A lock request took 6.7 ms with the busiest at 0.29 of a core, 11.2 at 0.45, and 31 at 0.79.
**The decision.** Run more partitions on each checker's machine, and divide a hot bucket from 35% of a core. Take needless round trips out of a contested row's hold.
**The number.** At 50,000 commits a second, the busiest of 24 partitions gets 13,000 requests, where six shared 270,000. That is from a model. **We set out to make a checker several times cheaper, and did not.**

## More partitions

The checkers' machines had only 7,000 packets a second, since a switch merges what a gateway asks of them all. A checkout has three buckets, so it asks three checkers at most, however many there are.
So further partitions on one machine cost little, and `plan` now gives such a machine one for every two cores.

We fed placement's real code with sampled keys of the sale for 120 s. A checker was charged 0.15 of a core, and 11 µs for each lock request or check. Thousands of those a second:

| commits/s | partitions | the busiest, at first | when bounds moved | the busiest, after | all | the same two, with guards from the hot bucket |
|--:|--:|--:|---|--:|--:|---|
| 20,000 | 12 | 31 | at 1 s | 11 | 109 | 11, 109 |
| 50,000 | 12 | 79 | at 1 s | 28 | 272 | 28, 272 |
| 50,000 | 24 | 70 | at 1 and 2 s | 13 | 282 | 14, 293 |
| 150,000 | 24 | 213 | at 1 and 2 s | 39 | 842 | 44, 885 |

We had feared that noise would keep so many bounds moving, and it does not. A divided bucket has all its guards in its first piece, which every hot checkout then asked. They now take their guards from another bucket.
At the target, 24 partitions would each be 58% busy, so it needs about 48. A sale that opens at the full rate swamps one checker for two seconds.

## What a request waits for

`checker_waits` now has three stages: the thread, a row that another holds, and the stream. The first is worked out from the lengths of the turns, and so leaves out the wait for a core.

## Not kept: a cheaper checker

Its time is cache misses. Each key keeps a slot for five seconds, and we guessed that new slots are scattered among those. So [a patch](patches/packed-history.patch) *packs* a key that has changed once, and that nobody holds, into a queue of its table.

`load 30000 4`, the checker's example, in µs for each commit of the cluster. They ran in turns, on a machine whose other cores were busy. A node's allocator keeps 16 KiB of freed blocks for each size.

| freed blocks kept | as it was | packed |
|---|---|---|
| none | 16.0, 15.9, 16.4, 15.7, 14.7, 16.7 | 10.9, 17.6, 14.5, 15.1, 17.1, 15.3 |
| 16 KiB | 14.5, 15.9, 9.6, 16.0 | 16.2, 10.4, 10.0, 12.2 |
| 512 KiB | 16.4, 10.6, 10.1, 11.8 | 13.0, 10.6, 9.1, 10.9, 12.4, 7.3, 14.8, 10.8, 15.2, 14.3 |
| none, on huge pages | | 15.8, 12.5, 11.4 |

The noise is larger than any gain, and the process took 86 MiB in place of 88. That does not pay for a second form of history. The misses that remain are on slots that are in use, and on new blocks.
Longer lists of freed blocks may gain a fifth, which only a quiet machine can tell. Huge pages made the longest turn 10 ms in place of 2. An attempt to count misses with Cachegrind died at start-up.

## Contested rows

`contention --ordinary-role --bad-weather --steered --local-journals 2 --round-trip-micros 4200 --client-round-trip-micros 700 --checkers 6 --beat-micros 3000 1500`, at 150,000 a second for 12 s with seed 1.
Processors are free there, so it shows what the protocol allows, and not what machines give. One run each, as p50 / p99 in ms. Each row includes those above.

| | commits | contested checkouts | refusals |
|---|---|---|---|
| before | 35.6 / 73.5 | 36.7 / 76.8 | 19.0 / 82.7 |
| a first statement uses the rows that came with its lock | 34.3 / 69.7 | 34.5 / 71.2 | 17.3 / 79.4 |
| an early check does not wait for the stream | 33.8 / 68.2 | 33.9 / 70.1 | 17.2 / 75.9 |
| the last, with beats of 4 ms | 34.8 / 70.8 | 35.1 / 71.7 | 18.6 / 84.7 |

Traces of the slowest commits showed the first. A checkout saw its seats sold at the tentative snapshot, and so never looked at the checker's reply, which had the freed seats and the lock. It read again, and then asked again, holding the lock for two idle round trips.

**A wrong guess:** that the waiters for a seat that was just sold hear of it in turn. Checkouts all hear at once. Those who wait in turn are refunds, whose `FOR UPDATE` must have the row even to find it free.

**Not kept: racing a holder's lookups between two replicas.** With one seed, the p99 of commits went from 73.3 to 71.2 ms at 150,000 a second, and from 66.5 to 66.3 at 60,000. Buyers made a third more lookups, most of them at the hottest range.
Racing every lock holder's gave 65.3, for twice the lookups. [The patch](patches/raced-lookups.patch) has it.

**Not built: a `ROLLBACK` that does not wait for its checker.** It would take a round trip off a refused refund. But `NOWAIT` and `SKIP LOCKED` would then have to ask each holder's gateway.

## Others' changes of schema

Beside the recorder, 15% of the wide run's commits shared a cut with a change of schema, and each waited for the stream. Now only the change itself does.
**That is a small part of the cost.** At 20,000 a second, the p99 is 60 ms without changes. With `--schema-changes 20` it was 74.2, and is 74.6. The median fell from 35.6 to 34.9.
Every change still makes each thread load the whole catalog, and sends the statements in flight round again. The cure is a version for each object that a plan depends on, which is not built.
