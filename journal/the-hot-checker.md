# The hot event's checker

## The problem

One event is one bucket, one bucket has one checker, and a checker is one thread. At 150,000 commits/s that thread
gets 75,000 claims and 37,500 checks a second for the event on sale, beside its share of everything else.
[On paper](what-breaks-first.md) it filled at half of that rate, and the cure was to be seats that split by load.

First we asked what the work itself costs. `cargo run --release -p checker --example load` plays the gateways and the
stream of peak to one real checker, with five seconds of history, and counts the processor time of its turns. That
includes decoding and encoding, and no system calls. It was a whole core: 4 µs for each message.

The profile was flat. A check of two seats, a counter and two guards looked its keys up some forty times between its
arrival and its being forgotten, in four maps, two of them B-trees with a cache miss at each level.

## The options

1. **Split seats by load.** Each split starts a generation, which voids what is in flight. A checkout whose seats and
   inventory were parted would ask one checker more. And it would halve a cost that we could simply not pay.
2. **Keep hashes in place of keys.** A collision of two keys only causes a needless conflict, but one of two counters
   would give a wrong balance.
3. **Look each key up once.** Each key has one *slot*, which holds its history, its intents and its queue. Messages
   are turned into slots as they arrive, and a slot goes with its last holder. We took this.

Slots are found by hash, in one small map for each table and bucket, so no rehashing is long. Only ranges need order.
A table is sorted when a range first asks about it, and stays sorted while ranges go on asking.

| at 150,000 commits/s, with 16 checkers | before (`2bc2cc2`) | after |
|---|---|---|
| share of one core | 96%, 99%, 108% | 39%, 35%, 45% |
| µs for each commit of the cluster | 6.4, 6.6, 7.2 | 2.6, 2.4, 3.0 |
| longest turn, ms | 2.8, 2.8, 6.3 | 1.6, 1.5, 6.5 |
| messages received a second | 249,000 | 191,000 |

They ran alternately on a machine with five times as many busy threads as cores, so caches were cold and the core was a
slow one. The fall in messages is from [the news of a change](hand-overs.md). With 8 checkers the hot one takes 59% of
a core and with 4 it takes 86%, in one run each. What is left is mostly one cache miss for each key.

## Three checkers, not five

A checkout waits for the slowest checker that it asks. [At first](keys-and-guards.md) the table's id went into the
bucket's hash, so as to keep an event's seats and its inventory apart. With a cheaper checker we could leave it out. The
seats and the inventory now share a check, as do a wallet and its entry in the index of orders. The table above is of
that harder case, in both columns.

In [simulation](hand-overs.md), messages to checkers fell from 7.1 to 5.5 for each commit. With every process frozen 1%
of the time, the p99 of commits fell from 84 to 80 ms, in one run.

## What went wrong

**Sorting on demand is a pause.** Beside a bulk load, history has two million keys of one table, and sorting them took
580 ms. The sequencer gives a seat away after 250. A checker now sorts 150,000 keys in a turn and tells the asker to
come back. One table in one bucket is still sorted whole, so a million fresh rows with the same first column, and a
validated range over them, can cost a generation.

## Left

The event's checker is still one thread, so about 300,000 commits/s is its end, and sooner with the cost of its
sockets. Beyond that, seats do have to split. On separate machines it did fill, with the questions of those who wait:
see [a checker that is behind](a-checker-that-is-behind.md).
