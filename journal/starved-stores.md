# A starved machine's stores are left together

**The problem.** In [the wide runs](the-wide-run.md) a starved router, home replica or journal leader was not gone around, though a steadily slow one is.
**The decision.** A gateway's thread pools the latencies of each machine's storage processes, and reads elsewhere for 3 s once a machine is clearly slower than the median. Routers and journals are left as they were.
**The number.** In a model, a lookup's p99 falls by 7%, with half the probes and a tenth fewer packets. **It has not been measured by itself on real machines.**

## Which role costs most

`contention --rate 30000 --checkers 4 --reads 20000 --bad-weather --steered --local-journals 2 --beat-micros 2000 2000 --starved-roles ROLE --stall-millis N`, for 20 and 14 s.
A fifth of that role's processes lose 15 to 40% of their time. Commit p99 in ms, with seeds 1, 2 and 3:

| starved | stalls of up to 8 ms | of up to 30 ms |
|---|---|---|
| none | 33.8, 33.7, 33.5 | |
| routers | 34.6, 33.9, 34.2 | 42.4, 35.8, 38.7 |
| storage | 35.3, 33.9, 34.0 | 35.9, 42.0, 44.7 |
| journals | 33.9, 33.8, 34.6 | 42.2, 34.3, 41.6 |
| the sequencer | | 45.4, 34.4, 50.2 |
| checkers | | 52.4, 53.5, 55.5 |

Placement was off, and would move the last two. The other three cost about the same, within the spread of the seeds, and only if stalls are long.
A real journal leader shares its gateway's machine, whose buyers are [steered away](two-weights.md). A shard has only two routers to choose from. That left storage.

## Options

With routers and storage both starved for up to 30 ms, and seeds 2, 3 and 4. [The patch](patches/hedges-and-deviations.patch) has these.

| | commit p99 |
|---|---|
| As it was | 37.9, 43.2, 42.6 |
| The selector adds two deviations to each mean | 38.2, 34.7, 34.1 |
| Hedges after the mean and three deviations | 37.9, 38.2, 38.0 |
| Both, and a peer is overdue sooner | 37.0, 34.4, 34.5 |

We nearly kept the second row. But that cluster has few stores, each with plenty of samples. On the target's, a thread asks each home some 60 times a second, and a deviation is mostly noise.
So [a small model](patches/one-thread-and-300-stores.rs) plays one thread, with 6,000 lookups a second to 300 stores on 15 machines. Three of those lose 30% of their time, in stalls of 4 ms on average.

| | none starved: p99, ms | probes | machines called in a beat | three starved: p99 | probes | machines |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 17.3 | 1.6% | 5.0 | 19.3 | 4.8% | 5.6 |
| Two deviations | 17.4 | 5.4% | 5.8 | 18.5 | 10.6% | 6.5 |
| Earlier hedges, which repeat 2 to 3% of all lookups | 17.5 | 1.6% | 5.0 | 19.1 | 5.0% | 5.6 |
| **Shunning a machine** | 17.4 | 1.6% | 5.0 | 18.0 to 18.2 | 2.0 to 2.5% | 5.1 |

The last row is for margins of an eighth and a quarter. The product's, an eighth and a millisecond, lies between them. The model has no limit on processors, and a stand-in gets half as many reads again. So at most a third of the machines are shunned.

On real processes, with 45 stores on nine hosts and a round trip of 7 ms, one gateway made 900 reads a second. Its starved home, which lost a fifth of its time, got 6,678 reads before and 4,314 after, where a calm one got 7,200.
There were 1.058 and 1.041 lookups for each read. At so low a rate it takes long to gather the samples again. Those were single runs on busy cores, so their latencies say nothing.

## Round trips, counted again

With round trips of 20 ms, an ordinary role's checkout counted **4.9** on ba29fec8, where 4.5 is the aim and [4.3 had been measured](the-revoke-waits.md). That was on three cores of a machine with a load of 100.
Its traces still show four trips, each of 21 to 28 ms, and the quickest checkout of another run took 89 ms. With trips of 60 ms, in a cluster that had not been told of that distance, it counted 7.5, which we did not trace.
A run on e2ce7619, on still busier cores, counted 5.2, and 2.6 for a read. The scale model needs quiet cores, and was not repeated.
