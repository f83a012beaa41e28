# Placement: one stateless planner, and slivers before replicas

The event on sale draws a quarter of all reads to 4,000 seats and one row, in one range. At 300 subscribers, its three
replicas would each serve 26 times the mean. Meanwhile some machine is always dead, and others pause all the time.

## The shape

Work in progress is written in the topology (`joining`, `draining`, `founding`), and a proposal is a compare-and-set. So the
planner is a function of the topology and one round of answers. It keeps only counts of rounds, whose loss delays a decision.
It polls the nodes itself, from a thread beside the sequencer's leader, so that no report burdens the commit path. For
1,000 machines and 8,000 ranges a plan takes 50 to 70 ms, and 190 at worst.

A node reports its reads as 128 sampled *keys*, not as a count for each range. Counts go stale with every split and move,
which is just when they matter. Keys can be sorted into whatever the ranges now are.

## Slivers or replicas

More replicas of the hot range would need no splitting. But to get under twice the mean it would take 75 of them at 300
subscribers, each applying all of the event's writes: a quarter of the cluster's, 25 times over. So the range is cut where
its sampled reads are, into slivers of a quarter of the mean, and those move. Only what cannot be cut (the inventory row, or what one popular scan covers) gets more
replicas. I did not build the other way.

The busiest node against the mean, for each second after the event turns hot:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Model, 48 nodes | 5.0 | 4.8 | 4.9 | 5.1 | 1.3 | 1.2 | 1.3 | 1.4 | 1.3 | 1.3 |
| Model, 300 | 26.1 | 26.2 | 25.8 | 26.5 | 5.8 | 2.9 | 1.4 | 1.4 | 1.4 | 1.5 |
| Model, 1,000 with 3 TB | 83.0 | 82.7 | 82.7 | 83.5 | 38.4 | 21.3 | 7.4 | 2.8 | 1.7 | 1.6 |
| 48 real processes, 1,000 commits/s | 2.8 | 2.9 | 2.7 | 3.0 | 1.8 | 1.5 | 1.5 | 1.6 | 1.5 | 1.5 |

The model is `crates/operate/placement/tests/stories`, and the last row `benchmarks/elasticity hot` on a busy machine. In the model, 20 dead machines of
the 1,000 are made good 12 s after they are given up, and after the rush the 300 nodes are back to their 100 ranges.

## Machines that mirror each other

A fleet pays for packets between pairs of machines, so a gateway keeps to one replica of each range. That saves nothing unless
the same three machines share *all* their ranges. The first layout now makes them so, and gives each trio neighbouring buckets,
so that it also needs few routers. Then one hot event undid it: each replica of each sliver went to whichever node was coolest. Now
the first goes there, and the other two follow it to that node's mirrors, if those are cool too.

In the model, with 300 processes and an event that draws 187,000 reads/s:

| machines, and reads/s in all | busiest machine before | in seconds 1 to 4 | 5 | 6 | 7 | trios, one replica at a time | trios, together |
|---|---|---|---|---|---|---|---|
| 60, 750,000 | 13,800 | 72,900 | 25,700 | 16,100 | 14,200 | 98 | 20 |
| 75, 1,500,000 | 22,500 | 81,900 | 27,000 | 23,700 | 23,000 | 59 | 25 |

The model has no limit to what a machine serves. One that can answer 40,000 reads a second is overloaded for those four seconds.
The spreading takes 4 to 7 changes of the topology, and one or two merges follow a minute later. I expected to have to weigh
machines as well as processes, but levelling the processes levels them. A hundred ranges get two or three of the 256 buckets each,
so a process starts at 0.78 or 1.17 of the mean. That is within the tolerance, and nothing moves.

With 300 real processes on one overloaded machine, a load of 12 million rows through 16 connections drew one proposal in its 103 s:
163 splits, which moved nothing and were merged again. The sale that followed was spread in five changes. It also set off twelve moves for
size, which the model does not show. I suspect a sliver that held the start of a bucket, and so took that bucket's padding along.

## What a change costs

| 570 processes | ranges | size | to encode | to decode |
|---|---|---|---|---|
| 10 GB | 229 | 28 KB | 41 µs | 164 µs |
| 3 TB | 10,106 | 245 KB | 1.2 ms | 1.5 ms |

A router has about 40 subscribers, and encodes it for each. It did so twice, since the stream also carried each topology in its
place, which no role had come to need. Without that, a change costs a router 2 ms and 1 MB in the first case, at most once a second. I left it so. In the second case
it is 50 ms and 10 MB, which would show in a p99 while ranges move. Sending differences is the remedy, and is not built.

## Under a sale

`benchmarks/elasticity` at 61054b8, alone on a 32-core machine: peak at 3,000 commits/s, 2,000 connections, 6 million rows. One run
of each. No run had an error, and every audit and `verify` passed.

| trial | commit p99 | read p99 | |
|---|---|---|---|
| Undisturbed | 30.4 ms | 7.2 ms | |
| From 6 subscribers and 3 journals to 24 and 12, and back | 42.2 | 15.2 | Grown in 13 s, shrunk in 28 |
| An event turns hot, 48 subscribers | 17.4 | 5.7 | The busiest: 3.5 times the mean, and 1.5 to 1.8 from the fifth second |
| Two of six machines destroyed in turn | 40.8 | 15.4 | Each made good in 47 s, 30 of them spent waiting |

The aim while scaling was at most twice the undisturbed p99. Commits met it, and reads missed it, at 2.1 times.

I then logged every turn of over 4 ms, and the p99 of each second. One run of each, in this order:

| | read p99, undisturbed | while scaling | ratio | storage's processor time in long turns |
|---|---|---|---|---|
| As it was | 7.5 ms | 21.8 | 2.9 | 3,020 ms |
| No huge pages, and a dropped range's cache freed a little at a time | 5.7 | 14.8 | 2.6 | 231 |
| Also pages of 128 rows, not 512 (not kept) | 5.0 | 10.6 | 2.1 | 66 |
| Also 24 MiB/s, not 64 (not kept) | 4.8 | | | 58 |

The host took 130, 39, 6 and 5 s of processor from the four runs, so the ratios may owe as much to the order as to the changes. The last took twice as long
to scale, outlasted its sale, and still had stalls of 46 ms. So greedy copies are not the whole cause. Two others showed:

- All three old replicas freed a range's cached blocks at the switch, for up to 18 ms in one turn.
- The worst seconds came after the journals had closed. Each new topology that still listed a closed journal made *every* storage node flush at
  once, about once a second. A closing now asks for one flush, at a random time, and small copies share theirs. The six nodes that stay
  flushed 101, 125 and 186 times in a trial, and now 58, 55 and 50.

With both changes the aim is met: in three quiet runs, reads were at 1.02 to 1.16 times the undisturbed p99, and commits at 0.77 to 1.25
([all runs](earlier-figures.md#what-a-sale-notices-of-scaling)). That was another machine, whose host took under 3 s from each run, and I did not
run the old code on it. So I cannot say how much is owed to the changes. Pages stay at 512 rows, and three other suspects were cleared:

- **Starting 45 processes** shows as one second with a read p99 of 6 ms.
- **Cold caches.** A copied page goes straight into the cache, and all nodes together missed at most 39 times a second. These rows fit in
  memory, which a full node's do not.
- **RocksDB lists every open snapshot under its mutex** for each flush and compaction. In a profile that was about 50 ms in all, over more than 100 flushes.

An earlier run, with 200 connections and copies three times as fast, was far worse: p99s of 117 ms and 6 s while scaling, 230,761 reads
timed out while machines were destroyed, and the busiest subscriber stayed at 1.7 to 2.3 times the mean. Even its undisturbed read p99
was 44 ms, so I take the cause to be requests queueing for a connection. But both things changed at once, and I have not told them apart.

## What the model did not show

- **Real processes stayed at 2.1 times the mean.** The planner was right, and the gateway was not: its random choice among
  idle replicas could start at the end of the list, which is the same as its start. So the first replica got half of the reads.
- **A bulk load made 240 splits.** Its checks for duplicate keys are a hot spot that has moved on before anything can be done.
  A range is now cut only if the middle of its reads is where it was a round ago. That leaves about 20.
- **A repair deadlocked.** Two moves of a range were waiting for its third replica to be well, that replica died, and the
  moves had taken the last two machines. A repair now takes over a move. The simulator had missed it, since its machines came back. Now some are destroyed for good.
- **One checker by default** meant 30 s without commits when its machine died. One more now stands by. ([Later](starved-machines.md#standbys), a third of them.)

## What the simulator showed

A third of its seeds run placement, with thresholds of a few hundred bytes and an operator who adds and drains at random.

- A journal's leader that had been replaced never heard of it, since notices went only to listed replicas. After a restart it
  did not even know which journal it led.
- "Do nothing if most nodes are silent" counted processes. One machine of three can run most of them, so it now counts machines.
- A group whose new member died before it had joined was stuck: the others were not ready without it, and it was replaced only
  while they were.
- A node was sent one full-sized range at a time, and stood idle for the rounds between two. It is now sent four.

## Balancing an empty cluster

Sizes alone cannot spread an empty cluster over new nodes, and RocksDB's sizes differ among replicas from one compaction
to the next. So each bucket is padded with imagined bytes. At first the padding was fixed. At 3 TB it then made the first
piece of each bucket look three times its size, and left some nodes at 57% of the mean. It now fades as the data grows, and the same
fleet ends between 77% and 110%.
