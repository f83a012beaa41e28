# Readers off the buyers' path

**The problem.** On 99 machines a lookup took 10.6 ms where 36 machines took 6.4, and storage machines were over their budget of packets. Readers have 55 ms to spare, and buyers none, yet both shared every store and the sequencer.
**The decision.** A gateway keeps to its home machines. Readers have the third replica, a cycle of up to 8 ms, and routers as relays. No rule turns on at a certain width for everybody.
**The number.** With 99 simulated hosts a buyers' store has 12 peers and 9,900 packets a second, and 19,800 on a bad day, from 23,700. The sequencer has 16,800 on that day, from 29,600.

## How we knew

With homes kept, a storage machine should have had 14,000 packets a second. The record of the run at 165,000 shows why it had more: stores answered 2,888,000 reads a second, and gateways made 2,601,000 lookups.
The rest were probes, which a thread sends 40 times a second to each home that it has left. So each of the 336 threads had left about 21 of its 100 homes at any moment.

A thread asks each store too seldom to know its latency within a quarter, which was the margin for leaving. One store of seventeen that strays keeps a link to another machine as busy as all seventeen would. So every gateway talked to all 18 machines.

## The steps

| step | how | what it is for |
|---|---|---|
| Keeping home | A store that shares its machine is left only if it takes twice as long as another. The machine as a whole is still left for an eighth | Peers |
| Columns | A machine's column is the place that it most often has among a range's replicas. Extra replicas of a hot range serve their own column | A fourth replica used to shift every gateway's home |
| Lanes | Writers have two columns, and readers the third. A single read is a reader's, and so is all else on a thread without writers | A gateway that serves both has a home for each |
| Readers sit out stalls | They hedge after 50 ms, and leave a machine only if no lookup there has been under 15 ms for 250 ms | Or each stall would throw 275,000 reads a second at the buyers' stores. A cluster that only reads still spreads over all three replicas once it must |
| The cycle | The threads of a gateway share a clock, and their single reads ask for a snapshot on its multiples. A thread without writers naps for a quarter of it | Lookups leave together with no further holding |
| Relays | Beyond the first eight gateways, a proxy without writers asks a router | The sequencer's packets |

Placement needed no change, since it sums a range's reads over its replicas.

## What it gained

`contention --gateways 56 --buyers 23 --rate 165000 --reads 1650000 --ordinary-role --clients 100000 --seconds 3`, which simulates a tenth of the requests and counts packets as the switches' rounds would make them. It has no acknowledgements, and processors are free.
Each figure is the busiest machine's of its kind, from one seed. Both builds were from before the pass, so only the differences in latency count.

| | before | after | a bad day, before | after | no pools, before | after |
|---|--:|--:|--:|--:|--:|--:|
| buyers' storage: peers | 20 | **12** | 56 | 56 | 19 | 56 |
| … packets a second | 11,500 | **9,900** | 23,700 | 19,800 | 10,500 | 14,900 |
| readers' storage | | 8,400 | | 7,200 | | |
| a buying gateway | 14,700 | 15,600 | 14,300 | 13,900 | 10,200 | 12,500 |
| a reading gateway | 3,300 | 1,800 | 4,100 | 1,800 | | |
| the sequencer | 19,100 | 17,100 | 29,600 | 16,800 | 29,000 | 26,800 |
| a router | 15,300 | 18,100 | 13,600 | 16,900 | 14,100 | 21,600 |
| commit p50 / p99, ms | 64 / 124 | 47 / 102 | 77 / 165 | 73 / 159 | 59 / 108 | 63 / 121 |
| read p50 / p99 | 14 / 20 | 21 / 28 | 17 / 45 | 24 / 50 | 13 / 19 | 17 / 24 |

- **A calm simulation does not stray,** so it had few packets even before. Only the bad day reproduces the real machines' 24,000 and their 56 peers.
- The calm gain in latency is not the lanes', since a simulated store is never busy. It is that sixteen of the buyers now get their snapshots at once, where all had waited for the next cut. That build asked four times in a checkout.
- On the bad day the busiest "buyers'" machine is a readers' one that stood in while both of the buyers' were shunned.
- **Without pools it is a little worse.** With 56 gateways that all write, cuts used to come half as often, and so no answer was held for one. Each gateway also has twice as many storage peers. Pools are the better layout at that width.
- Reads take 7 ms longer. A pool of connections must be that much larger.

The steps were not run one by one there, and the simulator cannot show what they save in processor time.

### The cycle, on real processes

One gateway of three threads served 15,000 reads a second while another committed 1,500, with 24 stores, all on loopback and eight cores. One lightly optimised build ran in turn with 4 gateways in its topology and with 36, of which 34 were idle. So the second has the cycle, the lanes and a relay, and a longer tick too.

| three runs each | no cycle | 8 ms |
|---|--:|--:|
| the readers' gateway, cores | 0.98 / 1.01 / 0.98 | **0.71 / 0.65 / 0.67** |
| … thousands of wake-ups a second | 8.6 / 7.9 / 6.5 | 2.3 / 2.5 / 2.4 |
| its switch, cores | 0.17 / 0.17 / 0.15 | 0.08 / 0.07 / 0.08 |
| storage, cores | 1.46 / 1.53 / 1.47 | 1.23 / 1.18 / 1.21 |
| read p50, ms | 4.4 / 4.7 / 6.6 | 20.2 / 15.4 / 17.6 |
| read p99 | 18 / 19 / 33 | 65 / 59 / 46 |
| commit p50 / p99 | 17 / 77, 19 / 113, 21 / 68 | 35 / 124, 21 / 135, 27 / 80 |

So a read costs its gateway a third less, and takes 12 ms longer. Commits were slower too. The longer tick and 32 more machines on the same eight cores may explain that, but we did not separate them.

### Faults, on real processes

Twelve gateways on loopback, of which four had clients, made 200 commits and 2,000 reads a second for 22 s, on three cores that builds kept full. The readers' storage machine was frozen for 1 s, a router for 2 s, and then that storage machine was killed.
No request failed, all 4,774 acknowledged commits were found, and the audit was clean. The slowest read took 143 ms, and the slowest commit 840. That is one run. A first try never began, since its clients had not connected in time.

### A clock that was shared too widely

At first all nodes of a process shared one clock. A node that a tool starts late would then have begun at the tool's age, and taken that for a silence of the cluster. We found that by reading, and now only a gateway's threads share one.

## Magic widths

| where | it was | it is |
|---|---|---|
| The 65th gateway | Every proxy was turned off | The sequencer takes 48 listeners. Any others get cuts and snapshots from a router, and nobody else is affected |
| The 33rd with writers | The tick doubled | Each listener adds 80 µs to the least tick |
| The 17th with writers | Every answer waited for the next cut | Only those of the 17th and later do |
| The 9th gateway | Snapshots went from no period to one of a tick, or of 1.1 ms for readers | The period grows by 0.25 ms for each gateway beyond four |

With `contention --gateways N --rate 40000 --reads 100000 --scale 25 --threads 1 --seconds 2`, where every gateway writes:

| gateways | 16 | 17 | 32 | 33 | 64 | 65 | 400 | 957, of which 32 write |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| commit p50 before, ms | | | 33.6 | 35.5 | 37.1 | 39.8 | | |
| … after | 34.7 | 35.1 | 36.3 | 36.3 | 37.2 | 37.0 | 41.8 | 35.2 |
| commit p99 after | 45 | 46 | 47 | 48 | 56 | 57 | 69 | 50 |
| the sequencer's packets a second | 15,300 | 15,100 | 16,700 | 17,000 | 19,700 | 19,800 | 23,700 | 15,700 |

The last column is 1,000 machines. The steps are gone, but at 32 gateways the new curve lies 2.7 ms above the old one, and other changes came between the two builds. The load on each gateway is light here, so with 400 busy writers the routers would need more shards.

Two thresholds remain, both at the fifth gateway. Those without writers are no longer pushed the cuts, but get their answers once the cut is committed, which is the same moment. And the lanes part.

## Not built

- **Threads that ask routers themselves,** as they do when their proxy is silent. Each prefers another router, so a gateway would have six links where one does, and its lookups would not leave together.
- **Holding lookups in the switch, by a flag on each cell.** The simulator could not see it, and it needs a new cell between releases. A shared snapshot batches them as well.
- **A cycle by the clients' patience.** With a pool that takes the connection that was used last, a connection comes back at once, so the busiest readers look the least patient.
