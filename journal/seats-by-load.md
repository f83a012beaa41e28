# Seats by load

**The problem.** One event is one bucket, and its checker was full at about the target: it handled 546,000 messages a second, in and out.
**The decision.** Placement draws the seats' bounds from samples of each checker's keys, and divides a bucket that would fill a checker by itself.
**The number.** At the target the busiest checker handles 159,000. At twice the target it handles 357,000, where it had 1,219,000.

## How

Each checker samples the keys of its checks and claims, with the meter that storage has for its reads. Placement takes the bounds with the least sum of squared loads, and leaves each
checker as much of its own load as it can. [The rules](../docs/placement.md#hot-checkers) say when. New bounds are one generation, like any change of seats, so no rule of safety has changed.

Dividing a bucket has a price: a checkout whose seats and inventory are parted asks one checker more. So bounds move between whole buckets first, and within one only from 100,000 requests a second.

## Measured

`contention` simulates the benchmark's peak with 16 checkers, and can charge a checker for each message. It simulates a fiftieth of the sale and charges fifty times as much, so its checkers queue worse than real ones.
Single runs, with the busiest checker's messages a second, in and out:

| offered | µs for each message | seats | commits/s | commit p50 / p99, ms | messages |
|--:|--:|---|--:|---|--:|
| 150,000 | 0 | even | 141,550 | 26 / 42 | 546,000 |
| | | by load | 141,550 | 26 / 42 | 159,000 |
| | 2 | even | 126,442 | 26 / 277 | 492,000 |
| | | by load | 141,392 | 26 / 44 | 157,000 |
| 300,000 | 0 | even | 272,467 | 26 / 45 | 1,219,000 |
| | | by load | 272,125 | 26 / 45 | 357,000 |
| | 1 | by load | 272,058 | 26 / 46 | 383,000 |
| | 2 | by load | 263,443 | 27 / **1,483** | 406,000 |

Commits fall short of the offer because some fans find their seats sold. The rows with no charge are from before the change below. In the last row the same 2,000 pairs of seats are each wanted
37 times a second, and a checker that is four fifths busy holds them for too long.

## Previews that kept a checker down

At first the last row made 104,000 commits a second, ten seconds late, and never recovered. The sale opens on even seats, so queues form before placement has acted. Each new holder of a row was then asked for a
[preview](hand-over-by-preview.md) on behalf of *every* waiter. That is the square of a queue's length, and it was 369,000 of the 419,000 messages that the checker sent. Now only the first four waiters get one.

| commits/s, and p99 in ms | every waiter | the first four |
|---|---|---|
| 150,000 offered, even seats, 2 µs | 109,867, 1,188 | 126,442, 277 |
| 300,000, by load, 1 µs | 259,575, 935 | 272,058, 46 |
| 300,000, by load, 2 µs | 104,308, 13,018 | 263,443, 1,483 |
| 150,000, by load, a round trip of 7 ms and a tenth of the servers starved | 135,069, 93 | 135,219, 93 |

## Options

| | |
|---|---|
| Bounds between buckets only (`15aa41f`) | Gives the event a checker to itself, which sheds only its sixteenth of everything else. Most of its load is the event's |
| More checkers on even seats | The same |
| Several threads in a checker | Needs locks in its hottest code, and does nothing for its machine's packets. Not built |
| Slices of one counter's stock at several checkers | The only cure for a single key. Not built, since [one counter](earlier-figures.md#one-counter) takes about twice what 300,000 commits a second bring it |

**A wrong guess.** We had [decided against splitting](the-hot-checker.md), and made the checker cheaper. That bought a factor of two, which early checks and previews then spent on more messages.

**It is not enough.** With its sockets, the busiest checker is [nine tenths busy at the target](earlier-figures.md#what-each-role-carries).

## Sooner

[On real machines](the-price-of-the-shorter-path.md#what-else-filled) a checker was 95% busy for eight seconds before it was relieved. Placement looked once a second, wanted three such looks, and forgot them all if one answer was late. And it
waited for 50,000 requests a second, which we had taken for a fifth of a core. On those machines it seems to have been nearly all of one.

Now it looks ten times a second, keeps a checker's last answer, and acts from 20,000 a second. From 40,000 it wants only half a second of evidence, and may divide the bucket. In placement's own test the new bounds are then proposed within a second.
The checkers that gain keys need one more to follow them. Below 40,000 it still waits for two seconds, so that a load which wanders is not chased.

**Not measured:** any of that on real machines, or a division there. Nor did we get the figure at 300,000 commits a second with 32 checkers: the simulation was given up once more, after about thirteen minutes.
