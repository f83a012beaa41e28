# Gathering on calm gateways

**The problem.** On 99 machines whose median host withheld a third of the time that was wanted, a tenth of the buyers and nearly half of the readers were on badly starved gateways, while calm ones were half idle.
**The decision.** Where the gateways choose their pools, clients gather on the calmest machines until those are 65% full. Leading no journal is a fixed handicap, and no longer a factor.
**The number.** With 81 gateways in place of 58, the commits on machines that lose over 30% fell from 9.5 to 0.4%, and the reads on those that lose over 45% from 29 to 3%. The p99 still missed 100 ms.

## What a starved gateway costs

These are the seconds of all 58 gateways at 110,000 commits a second, by the share of its wanted time that the host withheld. Waits are means in ms.

| withheld | lateness, µs | a probe's delay | a buyer's lookup, lock, verdict | reads over 100 ms, within the gateway | a reading gateway's fullness |
|--:|--:|--:|---|--:|--:|
| under 10% | 122 | 2.5 | 12.6, 17.1, 19.2 | 1.9% | 41% |
| 10 to 20% | 240 | 3.3 | 14.2, 19.9, 21.1 | 1.5% | 46% |
| 20 to 30% | 408 | 3.9 | 16.0, 22.5, 22.8 | 1.7% | 46% |
| 30 to 40% | 575 | 5.1 | 19.1, 24.5, 27.0 | 3.3% | 48% |
| 40 to 50% | 749 | 7.2 | 24.5, 30.2, 35.5 | 6.2% | 53% |
| 50 to 60% | 910 | 8.3 | | 8.7% | 52% |
| 60 to 70% | 1,108 | 9.7 | | 26% | 53% |

- **Weights went by the median, and the median was starved.** A reader's weight fell only from twice the median probe's delay, which took a host that withheld 65%.
- **A host withholds from all cores alike,** and the share wanders over five to ten seconds. It is about the same for an idle machine as for a busy one.
- **The calmest machines of all only read,** since they led no journal and so counted as twice as slow. A journal elsewhere adds 4 to 5 ms to a commit, which is what withholding a tenth costs.
- **Even calm readers missed.** Steering alone cannot mend that.

## Each step by itself

A script replayed each host's stolen time, in tenths of a second, through the rules of the pools, with three teams and 26 of 58 places for buyers. The hosts did not react to their load.

| | commits on hosts that withhold over 30%, and over 45% | gateways with buyers | reads on hosts over 45%, and over 60% |
|---|---|--:|---|
| As recorded | 8.2, 1.6% | 18 | |
| The model of the old rules | 14.8, 4.0% | 26 | 46, 22% |
| The balancer asks twice as often | 14.5, 3.9% | 26 | |
| … and a fixed handicap without a journal | 12.7, 3.2% | 26 | |
| … and the pools move twice as fast (not kept) | 11.8, 2.9% | 26 | |
| … and writers leave a machine that is later than their median | 5.2, 0.8% | 22 | |
| … or instead the latest 40% of the team carry nothing | 3.8, 0.6% | 16 | 9.7, 1.6% |
| … or both | 2.2, 0.2% | 14.5 | 9.7, 1.6% |
| Both, by the last 0.4 s of stolen time in place of 1 s (not kept) | 1.6, 0.1% | 14 | |
| The same, with the pools at their old speed | 1.7, 0.1% | 14 | |
| The same at twice the speed, with one team (not kept) | 1.0, 0.0% | 14 | 8.6, 1.6% |

The model lacks the penalties for waits and probes, which is why the recorded run had fewer gateways with buyers, and did better than the model of it.

**Our guess was wrong: speed hardly matters.** On 36 machines we had seen a gateway keep its buyers for three seconds after its host turned bad, and had designed a reflex that read stolen time twenty times a second.
But a faster ranking only swaps one middling machine for another. What gains is to use fewer machines, so the gain is bounded by their room. **Spare gateways are what buys a tail on such a day.**

## On real processes

Eight gateways in network namespaces sold 100 commits a second, three of them for buyers. Two reading ones were then stopped for 4 ms in every 16. Their weights were 54 and 56 after about 2 s, and nil after 4.
The buyers' pool shrank from 3 gateways to 2.25. That is one run, and the probes may have had a part in it.
A first try with sixteen gateways and a lightly optimized build overloaded its eight cores, so that most requests timed out. No gateway had room there, and none gathered.

## On real machines

These are one round of each of two clusters, on different hosts. The second also has other changes, and the 23 further gateways that give the room. So this is not the gain of the rule alone.

| | 4b4d3a08, 58 gateways | c25561f2, 81 gateways |
|---|--:|--:|
| Commits a second | 99,800 | 109,700 |
| Gateways whose hosts withheld over 45% | 30% | 31% |
| Gateways with buyers, and idle ones | 23 and 3 | 23 and 23 |
| Commits on hosts that withheld over 30% | 9.5% | 0.4% |
| Reads on hosts that withheld over 45% | 29% | 3.2% |
| The slowest gateway's mean wait for a verdict, ms | 88 | 28 |
| Commit p99, ms | 214 | 150 |

At 150,000 a second about 25 gateways had the buyers. Their median machine was 70% busy and the busiest up to 90%, while 9 to 18 were idle, so 65% full may be too generous a limit.
That run collapsed after about a minute. The wait for checks rose first and furthest, to hundreds of milliseconds, and the idle gateways then took clients again.

## The limits

The team gives up 40% of its weight at most, and the writers' pool a quarter of what is left. Neither goes beyond a mean fullness of 65%. A buying gateway was 52 to 75% full at 5,500 commits a second, and 77% at 9,400 on a calmer day.

A pool that an operator has listed gathers nothing, since all of its gateways might be among the team's latest.

**The price is the benchmark's stock.** Each part has an equal share of the unsold seats, and a calm one may now sell twice its share of the buyers' pool. So the parts deal what is left anew after each run.
