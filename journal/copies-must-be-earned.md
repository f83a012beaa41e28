# Copies must be earned

**The problem.** During a large load, placement moved whole ranges to even out reads and bytes that were uneven only for seconds. The copies slowed storage, which made the next measurement worse.
**The decision.** A copy needs an imbalance that has lasted, in proportion to the copy's size.
**The number.** In a model of a 120 GB load with stalling nodes, 228 GB of copies became none. With real processes in miniature, 292 and 56 MB for 486 loaded became under 1.

## What happened

[The first cause](unknown-is-not-empty.md) was found by reading, because the failed run had kept no count of placement's reasons. So we first put its counters in the metrics, with the bytes
for each reason, and made the size of a range a setting. `benchmarks/bulk/at-size growth` then repeats that run at about 1/170 of its ranges' size: 27 storage processes, ranges of 3 MB, and
486 MB of wide orders, followed by a sale and a rest. One run for each row, on an overloaded machine:

| | stalls | MB copied | moves for load | moves for size |
|---|---|--:|--:|--:|
| As in the failed run (1,080 MB, ranges of 6 MB) | None | 0 | 0 | 0 |
| As in the failed run | A third of the nodes, for up to 1.5 s at a time | 292 | 33 | 29 |
| With the first cause mended | The same | 56 | 3 | 11 |
| With copies earned | The same | 0 | 0 | 0 |
| The same again | The same | under 1 | 3 | 0 |

We had expected moves for size. In the failed version the larger share during the load was for *load*. A load reads every key that it inserts, evenly. But the reads of a node that lags are not counted, so the mean
falls, and the others are hot. After two such rounds any range of theirs could move, all three replicas together, and those moves then unbalanced the bytes.
The rule that spared a load's passing heat covered only the *cutting* of a range, and with one range to a node nothing could move without a cut. That is why small runs never showed it.

## Options

| option | verdict |
|---|---|
| Count the reads of lagging nodes too | They include the reads that it refused, and which were made again elsewhere. And it mends only this one way for a measurement to waver. Not built |
| Move nothing while any node lags | One slow disk would stop the spreading of a hot event. Not built |
| Wait a minute before every move | A hot event has to be spread within seconds. Not built |
| **Let heat earn bytes** | Kept. For each second that a node stays hot, a sixtieth of a full range may leave it. It is the rule for renting skis: buy once the rent has come to the price |

That bounds the moves for load, whatever the measurements do: 8.5 MiB for each second of one node's heat, times three when its mirrors go along. A hot event's slivers are tiny, so in the model it is spread as
soon as before, at 48, 300 and 1,000 nodes.

Sizes waver too, since a node whose compaction is behind reports more. In the model, trios that look 45% larger for some tens of seconds caused 45 GB of copies. Now a difference of over a quarter must last a minute, and only one of
over a half is acted on at once, so a new node is filled as soon as before. That is not a bound: sizes that stayed wrong by over a quarter for minutes would still be believed.

## The audit

The failed run's audit could not have passed either. It gave up after 120 s, however well it was getting on. It now takes `--time-limit`, and an interrupted history takes `--resume`.
