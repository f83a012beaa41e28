# A beat for each link

**The problem.** On real machines a lookup took 6 to 15 ms where an echo took 2, and no record divided it. We suspected the switch, whose one gap for a machine held requests, answers and streams alike.
**The decision.** A link's beat holds back requests only, and begins at half of a machine's budget of packets. Raft stays direct. Streams [race their routers](#a-starved-router) again.
**The number.** The gaps were only 0.4 ms of a lookup's 8.4. The beat saves a fifth of the packets at no cost in latency, and gains 0 to 12% at the p99, which is within the noise. One starved router cost 4 to 8 ms.

## The question for real machines

Which of a link's traffic should wait for its beat, how long should the beat be, and should Raft go through the switch?
One machine cannot tell, since it has no wire and no tunnel, and its threads wake far sooner.
The smallest cluster that can has the target's density on each machine (17 storage processes, 16 followers) and 16 busy peers.

That was 34 virtual machines as they came, with 160 cores, for 45 core-hours: 16 gateways of 4 cores, 6 stores of 8, and 3 checkers, 2 routers, 4 for followers and 3 for the sequencer, of 4 each.
They ran 32 journals and 102 subscribers, with TLS, an ordinary role and 3 million accounts. The build was a2586f28 with the changes of b76309de to d05d5ff4, and [a patch](patches/switch-variants.patch) by which every switch changes its variant every 3 s.
Speeds vary between these machines by up to a factor of two. Three hosts withheld 20 to 50% of their time throughout.

## The parts of a lookup

Every run now records them. A switch sums how long it holds each kind of traffic. It also puts its clock in each packet and echoes its peer's, which times the wire. Storage sums its parked reads' waits, and the
sampler reads the kernel's account of each role's waits for a core. Means in ms at 8,000 commits a second, where an echo's median was 2.6 to 2.9:

| | lookup | beat | wire, with the switches' wake-ups | stream | answers held | within the two switches | the nodes, and the hand-offs to and from them |
|---|--:|--:|--:|--:|--:|--:|--:|
| one gap for a machine, as it was | 8.4 | 0.3 | 3.3 | 0.2 | 0.1 | 0.4 | 4.0 |
| a beat of 2 ms | 9.7 | 1.1 | 3.3 | 0.2 | 0.5 | 0.4 | 4.2 |

The last column is a remainder. Storage is sampled only every 4 s, so in these short turns some of the stream's wait lands there too. Over whole runs it is 1.6 to 2.9 ms at 6,000 a second, and 8 at 18,000.
A gateway's thread waited 0.2 ms for a core at each wake-up, and `BEGIN`, which needs no other machine, took 1.2 to 2.2 ms.

**The budget never bound.** The median machine's gap was zero, even when gateways were 85% busy. A starved switch batches by being late, so it never reaches the count that would make it wait.
**The machines are bound by wake-ups.** They made about 500,000 context switches a second and kept 87 to 94 cores busy, whether they committed 6,000 a second or 15,000.

## The variants

[34-switch-variants.csv](results/34-switch-variants.csv) has every column. Commit p50 / p99 in ms, as medians over ten seconds each:

| beat | it holds | answers gather for | 8,000 a second | 6,000 a second, with a starved router | packets at the median machine |
|---|---|---|---|---|--:|
| by a budget of 14,000, so nearly none | everything | | 53 / 140 | 57 / 140 | 17,100 |
| the same | requests | a third of a beat | 51 / 146 | | 17,300 |
| 2 ms | everything | | 51 / 142 | | 13,700 |
| 2 ms | requests | a third | 50 / 142 | 59 / 162 and 50 / 132 | 13,600 to 14,400 |
| 2 ms | requests | a whole beat | 48 / 131 | | 13,500 |
| 2 ms | requests | a twentieth | | 51 / 134 | 14,200 |
| 4 ms | requests | a third | 49 / 126 | 57 / 138 | 12,400 |
| by a budget of 7,000 | requests | a third | | 46 / 123 | 13,000 |
| 2 ms, and 8,000 local writes in place of 30,000 | requests | a third | 53 / 142 | | 13,600 |

The two figures in one cell differ only in a limit on local writes that did not bind, so they show the noise: nearly the whole table is within it. The parts are steadier. At 2 ms, holding only requests takes an
answer's wait from 1.0 ms to 0.5, a slice's or a batch's from 0.9 to 0.3, and a lock request from 9.1 to 8.3, for the same number of packets. A beat makes a lookup longer by a millisecond, and gives that back in snapshots and on the gateway's own machine.

[The wide run](the-wide-run.md) took turns in the same way, at 19,000 a second, in its runs 3 and 4:

| run | beat | commit p50 / p99 | packets at the median machine | busy cores |
|--:|---|---|--:|--:|
| 3 | about 1 ms, holding everything | 43 / 84 | 17,000 | 181 |
| 3 | about 1 ms | 43 / 97 | 17,100 | 177 |
| 3 | about 2 ms | 40 / 94 | 14,100 | 177 |
| 3 | 4 ms | 42 / 83 | 10,600 | 164 |
| 4 | 3 ms | 44 / 101 | 12,400 | 175 |
| 4 | 4 ms | 44 / 99 | 11,200 | 169 |
| 4 | 4 ms, gathering for an eighth | 46 / 103 | 11,900 | 168 |
| 4 | 6 ms, gathering for a sixth | 45 / 92 | 11,400 | 162 |

**Holding only requests gained nothing that a client could see,** on either cluster. What shows each time is that a longer beat costs no latency, and saves packets and up to 7% of the processors. We had planned 2 ms, from a bare echo.

So the beat now begins at half of the budget, and goes up to 4 ms or one and a half of the wire's round trips. A lone client and a fast network still wait for nothing.
A machine of readers can ask for a longer beat with a lower `--packets`.

## Raft through the switch: not kept

Two runs in a row at 6,000 a second, direct and then through the switches. The median machine had 15,000 and 14,800 packets a second, since a leader's machine and a follower's seldom share two journals.
The wait for a journal rose from 6.1 to 8.4 ms, although the hosts had become calmer. Switches took 1.4 cores more, and journals 0.6 less. The patch has it.

## A starved router

When one router's host began to withhold 25 to 40%, the mean wait for the stream went from 0.3 ms to between 3.8 and 7.7, and half of all reads waited. No store ever left that router, since it was never silent for long enough.
We had [removed the races between routers](one-way-around-a-slow-peer.md) without a measurement, thinking only of checkers. But a gateway now hears of a cut from the sequencer, so every fresh read waits for the slower way.

A feed that has had a batch 3 ms late now takes ten batches in 266 from the other router too. It needs no common clock and no record of arrivals: epochs rise by the millisecond, so the mean difference of the two routers' epochs is the lead.
It leaves home when that lags by 1 ms over a few races, and returns within 0.25.

We first raced always. `a_frozen_router_costs_its_subscribers_little_and_gets_them_back` then failed, rightly, since a calm cluster kept opening sessions.

The simulator hardly shows the fault, which is how we came to remove the races. With `contention --rate 30000 --checkers 4 --seconds 8 --reads 20000 --starved-routers 2` and seeds 2 to 4, a commit's p99 is 31.0 to 32.2 ms without races and 30.6 to 31.8 with them.
Probably that is because its delay is steady, so that gateways move to a replica with the other router. A real starved machine is quick in most moments.
`contention --bad-weather` is less kind. Its starvation wanders and stops processes, its whole network has slow spells, and requests wait for a beat. The same three seeds then have p99s of 50 to 54 ms, in place of 31 to 32.
In the wide run the wait for the stream was never over 1.4 ms, but we saw no router there as starved as this one.

## What failed

- The first load began on five hosts before their gateways listened, because our command did not wait. The sale then missed the rows that had never been loaded. We loaded again.
- With 4,000 connections, the logins on two starved gateways timed out, and the opening ramp ran with 14 of 16 parts. The generator now opens 256 at a time. The later runs had 1,200 connections.
- Two runs made half of their commits, because a change of the number of buying parts made them ask for seats that were sold. The parts now agree where to go on.
- No run had every p99 within 100 ms. The best was 106 ms, at 6,000 a second. On the whole loads, every audit was clean, no acknowledged commit was lost, and `verify` passed both times that we ran it.
