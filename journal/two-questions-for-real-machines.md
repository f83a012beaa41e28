# Two questions for real machines

**The problem.** The plan for 150,000 commits a second assumes a round trip of 6 ms with 24 busy peers, and that weights can keep buyers off starved gateways.
One machine of 32 cores has no wire and one host's *steal* (the time that a host withholds from a virtual machine), so it can test neither.
**The decision.** A link's beat should hold back requests only. A weight should follow a gateway's own requests, and not a fixed limit on the probe's delay. Neither is built yet.
**The number.** With a beat of 2 ms, a bare round trip takes about 4 ms at 24,000 packets a second. Today's weights settle, but gained nothing that we could measure on these mildly starved hosts.

All machines were virtual, and taken as they came. Their traffic passes through tunnels that use their own cores, and their speeds vary by up to a factor of two.
The first trial took 13 core-hours, and the second 82.

## Is a round trip 6 ms with 24 peers?

It is less, apart from stalls.

24 askers of 2 cores called 3 answerers of 8, with [`beat.py`](../benchmarks/fleet/beat.py) and its TCP echo of 200 bytes in C. Chains of 13 round trips began at random moments, each trip to a random answerer.
A link with a *beat* sends at once if it has been quiet for that long, and otherwise gathers messages until it has. The asker and the answerer each have one.
Each case ran twice for 3 s, in shuffled order. The two highest rates were added at the end, since the others had found no ceiling.

All 128 rounds are in [27-beats.csv](results/27-beats.csv). These are medians over rounds, **so they hide the stalls**, which the last column counts. Rates are thousands a second at one answerer, and packets count both ways.

| beat, asker / answerer, ms | round trips | packets | one: mean / p50 / p99, ms | 13 in a row | busy %, answerer / asker | worst steal %, answerer / asker | rounds with a stall |
|---|---|---|---|---|---|---|---|
| 0 / 0 | 1 to 18 | 2 to 34 | 2.5 / 2.0 / 7.5 | 33 / 30 / 63 | 19 / 12 | 9 / 11 | 1 of 10 |
| 0 / 0 | 27 to 80 | 36 to 64 | 4.2 / 3.0 / 13.5 | 54 / 48 / 93 | 31 / 23 | 16 / 19 | 1 of 6 |
| 0 / 0 | 160 to 320 | 59 to 68 | 6.0 / 5.2 / 19.4 | 78 / 74 / 150 | 35 / 28 | 13 / 30 | 0 of 4 |
| 1 / 0 | 1 to 18 | 2 to 28 | 2.4 / 2.1 / 6.2 | 32 / 30 / 55 | 19 / 12 | 5 / 14 | 1 of 10 |
| 1 / 0 | 27 to 80 | 25 to 43 | 4.0 / 3.3 / 9.8 | 52 / 51 / 78 | 27 / 23 | 12 / 17 | 1 of 6 |
| 1 / 0 | 160 to 320 | 40 to 43 | 5.2 / 4.4 / 13.9 | 68 / 63 / 110 | 31 / 27 | 12 / 27 | 1 of 4 |
| 2 / 0 | 1 to 18 | 2 to 20 | 2.6 / 2.3 / 6.4 | 34 / 32 / 61 | 17 / 12 | 6 / 12 | 0 of 10 |
| 2 / 0 | 27 to 80 | 19 to 24 | 3.9 / 3.3 / 11.2 | 51 / 50 / 82 | 25 / 17 | 21 / 15 | 1 of 6 |
| 2 / 0 | 160 to 320 | 22 to 24 | 4.7 / 4.0 / 14.2 | 62 / 56 / 136 | 28 / 21 | 11 / 38 | 1 of 4 |
| 4 / 0 | 1 to 18 | 2 to 12 | 3.9 / 3.8 / 8.5 | 50 / 48 / 76 | 12 / 10 | 6 / 11 | 1 of 10 |
| 4 / 0 | 27 to 80 | 11 to 12 | 4.5 / 4.2 / 9.9 | 59 / 57 / 112 | 16 / 14 | 13 / 16 | 1 of 6 |
| 4 / 0 | 160 to 320 | 11 to 12 | 4.8 / 4.2 / 11.9 | 62 / 56 / 137 | 21 / 16 | 8 / 30 | 1 of 4 |
| 1 / 1 | 1 to 18 | 2 to 29 | 2.5 / 2.2 / 6.3 | 33 / 31 / 55 | 17 / 14 | 8 / 15 | 0 of 10 |
| 1 / 1 | 27 to 80 | 27 to 41 | 4.2 / 3.3 / 12.3 | 55 / 53 / 90 | 30 / 24 | 14 / 16 | 0 of 6 |
| 2 / 2 | 1 to 18 | 2 to 20 | 3.1 / 2.7 / 7.4 | 41 / 40 / 68 | 19 / 13 | 11 / 15 | 1 of 10 |
| 2 / 2 | 27 to 80 | 22 to 23 | 4.1 / 4.0 / 9.8 | 53 / 52 / 81 | 26 / 18 | 11 / 19 | 1 of 6 |
| 4 / 4 | 1 to 18 | 2 to 12 | 4.0 / 4.1 / 8.8 | 53 / 52 / 78 | 12 / 10 | 5 / 8 | 0 of 10 |
| 4 / 4 | 27 to 80 | 10 to 12 | 5.7 / 5.4 / 10.4 | 74 / 74 / 100 | 18 / 12 | 12 / 15 | 1 of 6 |

- **The knee is near 35,000 packets a second.** Without a beat, the median trip took 1.8 to 2.5 ms up to 34,000, about 3 from 36,000 to 47,000, and 5.6 at the ceiling of 68,000. The answerers were never much over a third busy, so busy time gives no warning.
- **Below the knee, steal sets the time.** In the 47 rounds without a stall, with up to 18,000 trips a second and a beat of 2 ms at most, the mean followed the worst answerer's steal (correlation 0.79) and hardly the packets (0.25).
- **A beat as long as the wire's round trip is nearly free.** 2 ms cost 0.1 ms under light load, and saved 0.3 to 1.3 beyond the knee. We had expected it to add a whole beat.
  The probe is kind here: a chain asks again the moment that it is answered, so it can fall into step with the beats. Work between two trips would lose some of that.
- **A beat on the answers saves no packets,** since they already come one for each packet of requests. It costs 0.2 to 0.5 ms at 2 ms, and up to 1.2 at 4. That holds for an echo, which has all its answers at once.
- **1 ms is too short for 24 peers.** It allows 48,000 packets.

### Stalls

In 13 rounds some trip took over 200 ms, and the p99 of a chain was 0.5 s or more. The histogram ends at 1 s. They came at any rate, even 1,000 a second, and ten were in the first two minutes.
Within such a round the askers' worst times form a staircase, such as 155, 225, 312, 381 and so on to 919 ms. Some rounds had only one or two segments sent again, so it is not TCP's timer.
During the last three, a thread on each machine watched for pauses of 50 ms, and saw none. Our guess is that the network beneath renews one machine's links in turn. We did not find the cause.

Stalls included, 9% of the chains took over 100 ms with the 2 ms beat at 27,000 to 80,000 trips a second. The sales below, on other machines, were not searched for such stalls.

### What it means for the beat

1. Use 2 ms for buyers, counted from a link's last packet. Answer a packet of requests with one packet, as soon as its answers are ready. Only answers that come later, such as a lock's grant, need a beat of their own.
2. Keep a machine under 30,000 packets a second. 24 buying gateways at 2 ms bring 24,000, and 36 browsing ones at 4 ms would bring 18,000 more, so a machine that serves both needs a longer beat for the readers.
3. There is little room. Thirteen bare trips already have a p99 of about 80 ms, so a trip removed is worth more than a better beat.

## Does steering settle, or does steal follow the load?

It settles, and steal follows the load only a little. The probe's delay, from which the weight is made, does follow it.

The build was f5dc6790, on 21 machines of 8 cores: 12 gateways, 4 for 24 storage processes, 2 for checkers and routers, and 3 for the sequencer and the followers of 12 journals.
Every run is `peak` with TLS, as an ordinary role, on 3 million accounts. There were 1,500 events, and a fresh 700 from run 16 on.
[21-steering.csv](results/21-steering.csv) has all 22 runs, and [21-steering-gateways.csv](results/21-steering-gateways.csv) each gateway every 5 s, from run 1 on.
A gateway's p99 there is of single statements, measured inside it. Weights were recorded in unsteered runs too.

All 23.2 million acknowledged commits were found, no request failed, every audit was clean, and `verify` passed on both loads. **No run had every p99 within 100 ms,** not even the first step of the opening ramp, at 8,000 a second (131 ms).
An echo's median was about 3 ms, and a lookup's mean 7 to 13.

### Moving the load on purpose

In run 1, [`shuffle.py`](../benchmarks/fleet/shuffle.py) gave each gateway no share, one or two, drawn afresh every 10 s for 150 s, at 10,000 commits a second. Means over the gateways, for six seconds of each ten:

| shares | busy | steal | the probe's delay | how late a sleeping thread wakes |
|--:|--:|--:|--:|--:|
| 0 | 13% | 3.4% | 1.2 ms | 0.17 ms |
| 1 | 54% | 5.8% | 2.1 ms | 0.15 ms |
| 2 | 62% | 5.3% | 2.6 ms | 0.14 ms |

The host matters far more than the load: the worst gateway lost 15, 15 and 14%, and the best 0.3, 1.1 and 0.9. But steal wanders by itself. A gateway's steal correlates with its own at 0.82 after 5 s, 0.49 after 20 and 0.12 after 60.
Ten of the twelve lost 15% for five seconds at some time. So picking calm machines beforehand would not last a run.

### Off and on, in turn

Each run took 40 s. Commit / read p99 in ms:

| runs | offered | connections for each gateway | off | on |
|---|--:|--:|---|---|
| 2, 3, 6, 7, 10, 11 | 14,000 | 1,500 | 184 / 60, 113 / 38, 119 / 38 | 132 / 44, 125 / 41, 121 / 39 |
| 4, 5, 8, 9, 12, 13 | 26,000 | 1,500, too few | 198 / 125, 201 / 325, 237 / 3,953 | 196 / 712, 193 / 1,485, 209 / 3,174 |
| 15, and 14 for 150 s | 26,000 | 4,000 | 291 / 99 | 253 / 87 |
| 16 to 21 | 26,000 | 4,000 | 269 / 84, 257 / 84, 227 / 76 | 237 / 78, 256 / 86, 273 / 86 |

The medians are the same with and without. Over a whole run the worst gateway lost 4 to 23%, where earlier clusters had hosts at 40%, so this does not show what steering gains there.

**A mistake of ours.** At 26,000, a gateway's 750 reading connections are full once a read takes 35 ms. We first took the seconds of queueing for steering toppling the calm gateways.
With 4,000 connections it was gone, though commits became slower. Those runs still show that a weight cannot see a full pool: in runs 5, 9 and 13 the slowest gateway had a weight of 99 or 100.

- **Under steady load the weights are quiet.** In the 150 s of run 14, apart from those that began low, one weight fell below 50, once.
- **The start of a sale knocks them down.** In every full run at 26,000, two to six of the twelve were below 50 when measuring began, and one gateway then got up to 1.7 shares.
  Of four falls that we traced, two came mostly in the warm-up's first second, and two began while the last audit ended and connections opened. Probably a gateway compares its delay under load with its peers' from before it. It then takes 20 s to return.
- **Load hides starvation.** Unsteered, the median delay was 1.8 ms at 14,000 and 2.9 at 26,000, and twice the median is tolerated. A gateway that lost 15% or more had a median weight of 40 at the lower rate, and 83 at the higher (9 and 7 samples).
- **The slowest gateway is often not starved.** In 10 of runs 2 to 21 it lost 5% or less. Some machines just need more processor time for the same share.

### What it means for the weights

1. **Do not take a buyer's weight to zero at a fixed 3 ms of today's delay,** as we had planned. Unsteered at 26,000, 46% of the samples were beyond that, and 30% of those with under 3% of steal.
   An emptied gateway reads 1.2 ms, so such a rule would probably swing. We did not run it.
2. Judge starvation by how late a thread wakes, which load did not raise. Judge fullness by the waits of the gateway's own requests, beside its peers'.
3. Compare figures of the same moment, and let a weight that fell for a second return as quickly. An on-sale begins with just such a step of load.
4. Cap a share. Spells last for tens of seconds, so a weight must act within a few.

## What else failed

A rehearsal on one machine stopped with `42501`, because its script had not given the role its rights. The parts of a sale run `CREATE TABLE IF NOT EXISTS bench_meeting`,
so the role needs `CREATE` on the schema and rights on that table, besides those on the four that it sells from. It had them in all the runs above.
