# Half the round trips

**Problem.** Version 0.2 missed its target eightfold with processors to spare, because a checkout waited for ten round trips in a row, and twenty if its seats were contested.
**Decision.** Five changes, each of which does side by side what had been done in turn. None adds a durable step or a clock.
**The number.** A checkout takes 4.5 round trips in place of 9.6. On a simulated bad network its p99 fell from 171 ms to 106. **On real machines the median fell by a third, and the p99 hardly at all.**

## The steps

Counted from outside, as a latency over a round trip of 20 ms, with every role on a host of its own. Each row includes those above it. The last column is the processor time
of all roles for a commit of `peak` with its ten reads, at 2,000 a second on one machine. These are single runs on shared 8-core machines, so a count may be high by half a round trip, and the last column is good to a tenth.

| | commit | read | refusal | checkout | lone `UPDATE` | hold of a row | µs |
|---|---|--:|--:|--:|--:|--:|--:|
| before | 24475be | 3.5 | 3.5 | 9.7 | 8.8 | 7.1 | 2,106 |
| [early slices](early-slices.md) | 160e59b | 3.4 | 3.2 | 8.9 | 7.4 | 6.1 | 2,361 |
| [a journal's leader beside the gateway](early-slices.md#the-journals-leader-beside-the-gateway) | 509b830 | 3.2 | 3.5 | 7.9 | 6.9 | 4.5 | 2,158 |
| [a direct line to the sequencer](a-direct-line.md) | 3b4d7e6 | 2.1 | 2.3 | 7.7 | 5.5 | 4.4 | 2,402 |
| [a check with the first lock](a-grant-is-a-refresh.md) | 821b59c | 2.1 | 2.1 | 6.4 | 4.3 | 3.3 | 2,254 |
| checks from a forecast, and tentative snapshots for every driver | 6f26ed4 | 2.2 | 1.2 | 4.5 | 3.4 | 3.3 | 2,189 |
| the goal | | 2.3 | 1.5 | 4.6 | 4.6 | 3.6 | |

Four more counts of the last row, on two other machines, gave 4.3, 4.6, 4.6 and 4.8 for a checkout, and 3.2, 3.3, 3.5 and 3.7 for the hold. The others stayed within their goals.
One count of 70ef444, which has the forecast, gave 8.1 on a machine that was plainly starved. We did not find out whether that was the whole reason.

On one machine, flat out and taking turns, 0.2 made 2,805, 2,712 and 2,980 commits a second, and 6f26ed4 made 1,376, 2,704 and 3,071.

## The target's contention, on a bad network

One machine of 32 cores plays fifteen, with a round trip of 7 ms and four of them starved. Each pair of hot seats is wanted as often as at the target. Three runs each, taking turns, p50 / p99 in ms:

| | writes | reads |
|---|---|---|
| 0.2 | 81 / 168, 82 / 172, 83 / 171 | 28 / 52, 28 / 52, 29 / 51 |
| 42350a4 | 42 / **106**, 43 / **106**, 43 / **107** | 19 / 42, 19 / 43, 19 / 42 |

The goal was 100, so it is missed. A paper model of the same steps had said 88 at 7.5 ms with nobody starved, and 99 with a sixth step and a fifth of the gateways starved.

## On 24 machines, as they came

Four cores each, on shared hosts, joined by tunnels that run on those cores. Ten have a gateway, its load generator and three replicas of journals. `peak` at 4,000 commits and 40,000 reads a second, for 30 s on fresh data, in the order shown.
In every run the worst host withheld a fifth to a half of its machine's time. Every audit was clean, and no acknowledged commit was lost.

| 6f26ed4: commit | read | echo | 0.2: commit | read | echo |
|---|---|---|---|---|---|
| 22 / 93 | 9 / 52 | 1.9 / 10 | 38 / 115 | 12 / 47 | 2.0 / 11 |
| 28 / 137 | 11 / 78 | 2.4 / 14 | 38 / 130 | 14 / 48 | 2.0 / 12 |
| 31 / 86 | 12 / 41 | 2.7 / 13 | 38 / 117 | 12 / 42 | 1.9 / 12 |

The goal was 0.6 of the old figures. The median is at 0.58 to 0.80, and the p99 at 0.74 to 1.05. **That is a miss.** The echo is a bare TCP exchange between random machines, run at the same time.

### Why so little of it shows

Each round trip became dearer. The cluster used 41 to 43 cores in place of 35 or 36. The median machine handled 18,000 to 26,000 packets a second in place of 13,000 or 14,000, and the sequencer 60,000 messages in place of 23,000.
These hosts take most from the machines that ask for most, and the gateways' machines now ask for more. A snapshot is one round trip, yet takes 5 ms where an echo takes 2.

So we took the direct line out again, and separately halved its packets by spacing requests and cuts at 2 ms. Commit p50 / p99, taking turns:

| | first | second | third | sequencer's messages a second |
|---|---|---|---|--:|
| all five steps | 25 / 90 | 24 / 85 | 24 / 92 | 59,000 |
| with half the requests and cuts | 26 / 129 | 21 / 115 | 31 / 69 | 33,000 |
| without the direct line | 29 / 63 | 22 / 53 | 37 / 125 | 24,000 |
| 0.2 | 34 / 78 | 35 / 86 | 33 / 93 | 21,000 |

That looked as if the direct line bought its median with its tail, so we ran it again. With the line: 27 / 85, 36 / 127 and 25 / 61. Without: 36 / 158, 27 / 55, 24 / 113 and 29 / 106.
Over all runs the middle one is 25 / 87 with it and 29 / 106 without, and the ranges overlap almost wholly. What best predicts a run's p99 is whether the most starved machine was a gateway's.
The line stays, for a read's 2.2 round trips. The spacing stays as it was, since halving the packets showed no gain. In these later runs 0.2 had a p99 no worse than the new build's.

## Pauses are still cured

On the 24 machines, with every replica of every journal paused for 1% of the time, commit p99 in ms: 107 and 61 undisturbed, 130 and 71 with pauses of 100 ms, and 81 and 81 with pauses of 500.
The hosts' moods are larger than the effect. On one machine with twelve journals it was 17 to 22 undisturbed, and for pauses of 50, 500 and 5,000 ms it was 19, 14 and 34 when the leader paused, and 11, 18 and 18 when all three did.
We have not measured a pause of just the journal beside a gateway, nor the spread of load over journals.

## Wrong guesses

- **That round trips were the whole of the tail.** They are on a network that charges nothing for packets. On these machines the slowest hundredth of requests are those of the one gateway whose host is starving it, and a shorter path helps them only if it is also less work.
- **That 1,500 seeds were enough to land on.** A stale snapshot showed in one seed of 10,000.

## What came next

- [Fewer wake-ups](fewer-wake-ups.md) made the direct line cheaper, and stopped sending a gateway its stream for every cut.
- [Hand-over by preview](hand-over-by-preview.md) took the p99 on the bad network to 92 ms.
- At 111f91d, on a quiet machine, that p99 was 88, 89 and 87 ms for writes, and 36, 34 and 33 for reads. The counts of round trips were 1.9 for a read, 1.1 for a refusal, 4.3 for a checkout, 3.3 for a lone `UPDATE` and 3.2 for a contested row's hold.
- [Too many packets](too-many-packets.md) has the runs on separate machines in which the shorter path at last showed.
- [The price of the shorter path](the-price-of-the-shorter-path.md) has the later runs on real machines.
