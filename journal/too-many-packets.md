# Too many packets

**Problem.** With half the round trips, a cluster of 164 cores carried no more within 100 ms than version 0.2 did. Each round trip had become slower, and so had a plain echo beside them.
**Decision.** Send fewer packets and let them wait a little: journals report through the switch, a cluster of many gateways cuts every 2.5 ms, and every machine has a budget of 14,000 packets a second.
**The number.** On the same 25 machines, the rate within 100 ms went from about 23,500 commits a second for 4 s, and none held, to 22,600, 35,000 and 33,500. Version 0.2 held 21,300, 15,100 and 14,300.

Every round is in [separate-machines-0.3.csv](results/separate-machines-0.3.csv), as machines E. All are `peak` with TLS, undisturbed, on fresh data, with the plain release build. No machine was picked or swapped,
and in nearly every round some host withheld 20 to 50% of its time. "Now" is 7199b39 with the change of 38febd6.

## How we knew

[Earlier](the-price-of-the-shorter-path.md) we had blamed the gateway's processor time. Taking turns with 0.2 on the same machines showed something else. At 16,000 commits a second:

| | 7199b39 | 0.2 |
|---|--:|--:|
| echo, p50 | 2.3 ms | 1.8 ms |
| a claim | 8.4 ms | 3.9 ms |
| packets a second at the median machine | 30,000 | 22,000 |
| at the sequencer's machines | 30,000 to 53,000 | 8,000 to 9,000 |

The echo has nothing to do with our code, so we were slowing the machines themselves. [Fewer wake-ups](fewer-wake-ups.md) had let journals bypass the switch, on the argument that each link carries only a message or two for a cut.
But a cut came every millisecond, and thirteen journals each had two followers that reported to the sequencer, and a leader that sent slices to each router. Those packets were outside any budget.

## The options

Within one run, every process changed variant every two seconds. Commit p50 / p99 in ms, as the median over each variant's seconds. Only the rows of one run compare with each other.

| run | variant | commit | packets at the median machine, and the busiest |
|---|---|---|---|
| 22,000 a second, journals direct | as it was | 37 / 95 | 35,000, 53,000 |
| | an older tentative snapshot | 35 / 100 | the same |
| | and a request for snapshots every 3 ms | 35 / 81 | 31,000, 47,000 |
| | and a cut every 2 ms | 32 / 95 | 29,000, 45,000 |
| | an older tentative snapshot, and a budget of 45,000 | 36 / 107 | 37,000, 53,000 |
| 22,000, journals through the switch | an older tentative snapshot | 34 / 88 | 31,000, 52,000 |
| | and snapshots every 3 ms, and cuts every 2 | 32 / 78 | 28,000, 46,000 |
| | with cuts every 3 | 30 / 70 | 26,000, 43,000 |
| | with cuts every 2, and a budget of 14,000 | **28 / 73** | 22,000, 31,000 |
| 27,000, through the switch | snapshots every 2.2 ms, cuts every 2.5, a budget of 14,000, an older tentative snapshot | **41 / 151** | 20,000, 28,000 |
| | but four requests for snapshots in a round trip | 48 / 153 | 24,000, 43,000 |
| | but a cut every millisecond | 52 / 194 | 23,000, 33,000 |
| | but a cut every 4 ms | 41 / 156 | 20,000, 27,000 |
| | but a budget of 8,000 | 44 / 182 | 17,000, 25,000 |
| | but the newest tentative snapshot | 44 / 176 | 21,000, 28,000 |

Journals' batches were spaced along with the cuts, by half to all of a tick. The machine's count includes acknowledgements and the links that bypass the switch, so it exceeds the budget.

No one change is large, since a machine is relieved only when all its sources are. Two mechanisms went: the budget that followed a machine's cores and direct links for up to sixteen journals, both from be0420a.
On a fast network little changes. A switch still waits for at most three round trips, and requests for snapshots for half of one.

**Not kept: a tentative snapshot that is 10 ms old.** A gateway hears of a cut before storage and the checkers have its rows, so a first statement waits for them. An older snapshot saved 2 to 3 ms twice. But it would miss
a client's own last commit, which on a fast network is the common case, and we had no time to find the right age for both.

**Not kept: fewer cores for a gateway's threads,** in the hope that cores which never sleep are not kept waiting by the host. On 8, 6, 4 and 3 cores, a commit took 30 / 62, 31 / 59, 33 / 70 and 39 / 117 ms.

## Beside version 0.2

The highest rate with every p99 within 100 ms, searched in rounds of 4 s and then held for 15. The builds took turns.

| cores | now | for each core | 0.2 |
|--:|---|--:|---|
| 42 | 12,736 and 11,484 | 288 | 19,928 for 4 s (the stock then ran out), and 8,083 |
| 86 | 14,599 and 16,126 | 179 | 23,982 and 11,362 for 4 s. Neither held a rate |
| 164 | 22,570, 35,012 for 4 s (the stock then ran out), and 33,471 | 204 | 21,340, 15,121 and 14,296 |

Doubling the cluster gave 1.27 and then 2.2 times as much, where the goal was 1.8 each time. The smaller sizes have two runs each, not three. Every audit that ran was clean, and no acknowledged commit was lost.
**On a calm small cluster 0.2 still carries more,** since its gateway needs less processor time.

At the same rate on 164 cores, commit p50 / p99 in ms:

| commits/s | now | 0.2 | ratio of medians |
|--:|---|---|---|
| 12,000, for 12 s, straight after the load | 28 / 115, 22 / 66, 25 / 102 | 44 / 78, 60 / 120, 46 / 89 | 0.55 / **1.14** |
| 16,000, for 4 s | 29 / 75, 24 / 51, 28 / 63 | 48 / 75, 62 / 114, 55 / 116 | 0.52 / 0.56 |
| 24,000, for 4 s | 35 / 201, 33 / 95, 33 / 71 | 49 / 90, and the other two never got there | |

The goal was 0.6 for both. The median meets it. The p99 does at one rate and not at another: it is set by whichever one or two gateways are starved just then, and in the first row ours had the worse hosts (41 to 44% withheld, against 22 to 39).

A lookup takes 5.5 to 9 ms where the echo takes 2, so about three echoes, against a goal of 1.4. Two switches account for much of that. And a read's lookup often waits at storage for its epoch, which 0.2 spent waiting for its snapshot.

## What fills next

At 35,000 a second a claim takes 12 ms, and a refusal's p99 is nearly a commit's, so the way to the checkers is what slows first. Here they shared their machines with the routers. In most runs all six partitions sat on two
of the three machines, and placement does not spread them out again. A larger cluster should give its checkers machines of their own.

## Wrong guesses

- **That a link with a message or two for each cut is cheap.** We counted one link, and there were a hundred.
- **That a larger machine takes more packets.** One of eight cores did best with the budget of a small one.
- **That fewer cuts gain nothing.** We had tried that alone, twice, while other sources kept the machines just as busy.
