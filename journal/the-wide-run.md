# The wide run

**The problem.** The target's cluster has 48 journals and 300 subscribers, and had not been run since version 0.2. That held 17,820 commits a second, once, as a superuser, on machines picked for their calm.
**The result.** On 49 machines as they came, as an ordinary role, three runs in a row held **18,764 commits and 190,000 reads a second, with a p99 of 92 ms** (medians). That is 57 commits a second for each core, and an eighth of the target. 21,000 failed.
**The next bottleneck** is the way to the checkers: the busiest one's single thread, and the queues for contested seats, which grow with it. Behind that are wake-ups, which keep 125 cores busy at almost any rate.

## The question for real machines

What sets the p99 with 48 journals and 300 subscribers, and what rate holds within 100 ms there?
One machine cannot tell: 500 processes on 32 cores only wait for each other, and it has neither a wire nor starved hosts.
The smallest cluster that can keeps the target's density of storage processes and followers, and has just enough gateways to load them.

| machines | cores each | each runs |
|--:|--:|---|
| 18 | 8 | a gateway, its load generator, and two or three journals' leaders |
| 15 | 8 | 20 storage processes |
| 6 | 4 | 16 followers |
| 4 | 4 | 2 routers |
| 3 | 4 | 3 checkers, for 6 partitions in all (runs 0 to 4: 2, for 4) |
| 3 | 4 | the sequencer |

It took 262 core-hours. The machines are virtual, their traffic passes through tunnels that use their own cores, and their speeds vary by up to a factor of two. None was picked or swapped. In most rounds some host withheld 25 to 53% of its time.
Every run has TLS between machines, the role `bench_shop`, 30 million accounts and 2,000 or 2,400 events, and `--connections 4000 --pool lifo`. Each generator calls its gateway by a Unix socket.

- **Build A** is 80f731ef with the five commits 0776fc05 to c4dca490 and [the patch of variants](patches/switch-variants.patch). From run 7 on that held the links' beat at 4 ms. From run 3 on the cluster had `--beat 0`.
- **Build B** is 069d2e43 with the change of 5b48e632, and default settings. It has neither 8505a080's cheaper transactions nor d70a814c.

[49-rounds.csv](results/49-rounds.csv) has every round. In the 19 runs that ended, all 27.9 million acknowledged commits were found, no request failed, and every audit was clean. `verify` passed on each of the four loads, though not again after runs 17 and 18.

## What held

120 s each, steered, in two pools. Every journal's replica was paused for 1% of the time, and one subscriber was frozen.

| run | build | buying gateways | offered | commits/s | commit p50 / p99, ms | refusal p99 | read p99 |
|---|---|--:|--:|--:|---|--:|--:|
| [11](results/49-held-1.json) | A | 12 | 19,000 | 18,764 | 43 / 96.6 | 65 | 48 |
| [12](results/49-held-2.json) | A | 12 | 19,000 | 18,787 | 40 / 91.5 | 63 | 58 |
| [13](results/49-held-3.json) | A | 12 | 19,000 | 18,752 | 43 / 90.9 | 65 | 63 |
| 15 | B | 10 | 22,000 | 21,613 | 46 / **103.0** | 85 | 40 |
| 17 | B | 11 | 21,000 | 20,695 | 50 / **107.5** | 77 | 53 |
| 18 | B | 11 | 21,000 | 20,683 | 48 / **100.5** | 75 | 47 |

The margin is thin. In the three that held, 19 to 32 single seconds were over 100 ms, and all seven shorter rounds of builds A and B at 19,000 missed. **No run with default settings held.**

## What sets the p99

The generator sums each stage for the requests near the median and near the p99. Run 12, in ms:

| | wait for a connection | `BEGIN` | first statement | the others | `COMMIT` | retries | for contested seats |
|---|--:|--:|--:|--:|--:|--:|--:|
| a typical commit | 0.7 | 0.7 | 11.9 | 12.3 | 16.6 | 0 | 24% |
| one near the p99 | 0.9 | 2.5 | 24.4 | 29.9 | 26.3 | 0 | 54% |
| one near the p99 at 22,000 a second | 0.8 | 2.3 | 31.9 | 33.9 | 30.9 | 0 | 67% |

Roughly, the 92 ms are:

| ms | cause | how we know |
|--:|---|---|
| 40 | Four round trips of about 10 ms, where an echo takes 2.4 | The median |
| about 30 | The tails of those, a refund's further trip, and queues for contested seats | The five calmest buying gateways had p99s of 57 to 73 |
| about 20 | Buyers on slow or starved gateways, although steered | The others had 78 to 113, and the worst 302 |

A lookup's 8.5 ms are 2.1 for the link's beat, 3.2 on the wire, 0.3 for the stream, 0.8 while answers gather, 0.3 within the switches, and 1.9 in the nodes and the hand-offs.
A snapshot takes 7.4 ms, a lock request 8.4, and a verdict 14.3. No machine had over 28,000 packets a second. Paused journals and the frozen subscriber did not show.

**With the rate, only the checkers' waits grow much.** Build B, means in ms:

| commits/s | lock request | check | lookup | verdict | the busiest checker, cores |
|--:|--:|--:|--:|--:|--:|
| 9,900 | 6.7 | 0.9 | 7.2 | 15.6 | 0.29 |
| 21,600 | 11.2 | 2.5 | 8.5 | 14.9 | 0.45 |
| 38,100 | 17.4 | 3.7 | 11.3 | 19.2 | 0.61 |
| 50,000 | 30.8 | 12.4 | 12.9 | 22.6 | 0.79 |
| 56,200, flat out | 50.1 | 24.9 | 14.5 | 25.1 | 0.83 |

With four partitions the cluster collapsed at 37,000, with p99s of seconds. A lock request's time may include a queue for the seat, and our records do not tell that from the wait for the checker's thread.

## Processor time

| µs for a commit and its ten reads | gateways | storage | switches | journals | generators | routers | checkers | sequencer | all, with tunnels and samplers | commits/s for each core |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| at 18,800 (run 12) | 1,980 | 1,720 | 890 | 720 | 530 | 140 | 130 | 60 | 8,830 | 57 |
| at 50,000 (run 16) | 1,170 | 750 | 340 | 230 | 380 | 70 | 80 | 20 | 4,010 | 152 |
| each further one, from 9,900 to 50,000 | 740 | 390 | 30 | -40 | 300 | 20 | 50 | 0 | 1,520 | |

The cluster made 750,000 to 890,000 context switches a second at every rate. It kept 140 cores busy at 9,900 commits a second and 201 at 50,000, which extrapolates to 125 at none.
The links' beat did not make the switches cheaper: they took 16 to 17 cores, before and after.

## Beside 95166280

The same machines, layout, generator and role, a few minutes apart, unsteered and undisturbed. One round each, of 10 or 20 s. Commit p50 / p99 in ms:

| offered | pools | 95166280 | build A |
|--:|--:|---|---|
| 19,000 | 1 | 102 / 279 | 64 / 132 |
| 10,000 | 2 | 74 / 151 | 52 / 97 |
| 19,000 | 2 | 83 / 204 | 56 / 143 |
| 30,000 | 2 | 109 / 291 | 73 / 207 |
| 40,000 | 2 | 132 / 353 | 76 / 252 |

Build A kept 7 to 9% fewer cores busy. Much of its gain is probably that an ordinary role no longer pays further round trips.

## Faults, and the rush

[Run 9](results/49-faults.json) offered 15,000 a second for 100 s, with the pauses and with the recorder beside it. A storage machine lost power, a checkers' machine was cut off for 8 s, and the sequencer's leader was killed.
The recorder found no broken promise in 93,898 operations. But one of its six gateways went **1,153 ms** without a commit, which is over the second that the documents allow for one machine's fault. We did not find out at which fault.
The cut gave two seconds with p99s of 1.1 and 0.8 s, and the other two faults hardly showed.

**The p99 was over 100 ms throughout,** at 120 to 190 before any fault, and fell to 80 to 97 in the last seven seconds, about when the recorder ended. So this run cannot show a return within 5 s.
Snapshots took 14.6 ms. We suspect the recorder's changes of schema and of rights, which make a snapshot wait for the gateway's stream.

[The rush](results/49-rush.json) sold all 50,000 seats, and told 99 fans in 100 within **115 ms**, which misses.

## What to do next

1. **Shorten the way to the checkers.** A checker spends 50 to 130 µs on a commit here, and its waits grow from half a core on. The target would need about twenty partitions. First time the queue for a seat apart from the queue for the thread.
2. **Wake fewer processes.** 300 stores, 144 journal replicas and 49 switches take 50 cores at 9,900 commits a second. At 1,520 µs for each further commit, the target needs about 350 busy cores, and these clusters are full at 64%.
3. **Move a starved follower of the sequencer.** While two replicas were on starved hosts, in runs 7 and 8, a snapshot took 14 to 17 ms in place of 5 to 7. Placement moves only the leadership.
4. **Let calm gateways buy.** Pools are fixed, and readers had 30 ms to spare while starved gateways kept buyers.

## What failed

- Run 14, build B's ramp, missed at every rate. A gateway that lost half of its time kept a weight of 19 to 46, [because of the cap](two-weights.md#on-49-machines). Its six browsing gateways were full at 300,000 reads a second.
- Two steered runs of 95166280 did not start, since its gateways have no `/weights`.
- After runs 17 and 18 the median could not pass, so we ended the third in its first seconds, unaudited. The leading host's files of those two were not fetched, so they have only their printed lines.

## The second wide run

The question: have the changes to the checkers, the switch and the gateway moved the rate that holds within 100 ms, and what limits it now? The layout is as above, with larger machines for the checkers and the sequencer.

**30,000 offered missed by half a millisecond:** the median p99 of three runs in a row was 100.5 ms. We had no time for a lower rate, so the rate that has held is still 18,764.

It had 53 machines with 376 cores, as they came, and took 73 core-hours. The build was 1867891b with the commits 84291942 to 3f1d075d, at default settings, with 12 partitions, 12 routers and two spares for the sequencer.
The generators had `--steer --buyers 9 --warm-up 12`. Journals paused and a subscriber was frozen throughout. All 13.9 million acknowledged commits were found, every audit was clean, and `verify` passed at the end.

| | commits/s | reads/s | commit p50 / p99, ms | refusal p99 | read p99 |
|---|--:|--:|---|--:|--:|
| [120 s](results/53-30000-1.json) | 29,349 | 300,302 | 46 / 108.8 | 82 | 45 |
| [120 s](results/53-30000-2.json) | 29,289 | 300,279 | 48 / 100.5 | 78 | 46 |
| [120 s](results/53-30000-3.json) | 29,420 | 300,134 | 43 / 96.0 | 76 | 39 |
| [8 s](results/53-ramp.json) | 14,827 | 150,072 | 35 / 59.5 | 40 | 33 |
| [8 s](results/53-ramp.json) | 19,782 | 199,512 | 37 / 66.9 | 46 | 35 |
| [8 s](results/53-ramp.json) | 24,863 | 248,750 | 42 / 87.0 | 63 | 39 |
| [8 s](results/53-ramp.json) | 29,418 | 300,862 | 42 / 87.0 | 64 | 36 |
| [8 s](results/53-ramp.json) | 36,887 | 380,707 | 47 / 110.1 | 86 | 38 |
| [8 s](results/53-ramp.json) | 47,951 | 500,020 | 53 / 217.6 | 153 | 87 |
| [8 s](results/53-ramp.json) | 61,546 | 648,348 | 61 / 163.8 | 153 | 244 |

**The checkers' threads are no longer the bottleneck.** At 50,000 offered a lock request took 10.6 ms in place of 30.8, and a check 0.9 in place of 12.4. The busiest checker had half a core, and its queue was 0.3 ms. Twice the partitions are part of that gain.

**What is left is the round trip, on the slowest buyers' machines, times the queue for a seat.** In the third run, 59% of the commits near the p99 were for contested seats, and a wait for a row took 18 ms. A lookup still took 8.4 ms where an echo took 2.9, and a verdict 16.6.
The three slowest gateways had p99s of 120 to 159 ms. The sequencer's busiest machine had 38,000 packets a second, and the busiest gateway's 35,000. A router on a host that withheld 29% of its time had 13 ms on the wire.

Neither `--beat 0`, `--fixed-pools` nor other values of `--packets` were tried.
