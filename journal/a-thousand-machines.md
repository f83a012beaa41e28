# A thousand machines

## The question for real machines

**Do the promises hold through faults on 1,000 small machines, and what breaks first?** Ledgerline is meant to reach that width, and no cluster has had more than 169 machines.
One machine cannot run the 3,000 processes, and the simulator has no connections, handshakes or supervisors.

## The answer, on 500

A request for 1,000 machines was refused, since at most 500 were on offer. **On those the promises held, and one-core gateways and routers broke first, by their packets, below 2,000 commits a second.**

The build was bd6040d8, unpatched, with TLS and default settings. Each role had machines of its own: 300 stores, 96 journals' followers, 64 gateways with the journals' leaders, 20 routers, 16 checkers and 4 for the sequencer.
All had one core, but for the sequencer's and two gateways', which had four. Journals paused and one subscriber was frozen throughout. It took 182 core-hours, of which 57 went to starting the machines.

| step | result |
|---|---|
| Starting | Healthy after 39 s |
| Loading 18 million rows through all gateways | **Failed twice.** The first time 63 parts were done in about 8 s. The last was on a host that withheld 55%, and was not done after 120 s. In the second try its gateway could not get a snapshot, and one `INSERT` there had run for 21 s |
| Loading through the two larger gateways | 46 s |
| 2,000 commits a second, offered to all gateways | **Collapsed.** 713 were made, with a median of 1 s, and 2,369 requests failed. The starved gateway's part could not connect |
| 300, 1,000 and 2,000, offered to the two larger gateways | 237, 638 and 723 were made, with commits' p99s of 343, 520 and 1,178 ms. The echo's was 35 |
| 300 for 120 s, through faults, beside the recorder | 251 commits and 3,000 reads a second. The p99s were 387, 192 and 143 ms, and the echo's 38. No request failed, and all 30,575 commits were found |
| The recorder, at six gateways | No promise was broken in 46,004 operations |
| The audit and `verify` | Clean. All 117 ranges agreed, in 8 s |

The faults were losses of power at a store, a follower and a router, the destruction of a store's machine, and a cut of 10 s at a checker. The cluster was healthy again within 90 s of the destruction.
**The sequencer's leader was to be killed too, and was not.** Most likely the script looked for it at the plan's port, and placement had moved it to another. It now asks the kernel.

The recorder's longest gap without a commit was 0.5 s at its gateway of four cores, and 1.3 to 7.0 s at those of one. One of those answered no read for 8.2 s, and the recorder gave up on eight requests after 15 s. Its checks count neither as a breach.

## What broke first

These are from the round at 2,000 a second. The echo's median was 2.4 ms, and its p99 49.

| hosts of | count | computing | kernel | withheld | idle | packets/s, mean and most |
|---|--:|--:|--:|--:|--:|---|
| gateways | 64 | 21% | 37% | 21% | 22% | 6,429 and 11,264 |
| routers | 20 | 20% | 38% | 19% | 23% | 6,717 and 8,556 |
| the sequencer | 4 | 7% | 21% | 14% | 58% | 12,052 and 19,287 |
| checkers | 16 | 11% | 18% | 14% | 56% | 1,529 and 2,512 |
| storage | 300 | 10% | 14% | 10% | 66% | 1,139 and 1,736 |
| journals' followers | 96 | 7% | 12% | 8% | 73% | 904 and 1,408 |

- **A machine of one core is full at about 6,500 packets a second.** The tunnel and the kernel took 37 of a gateway's 58 busy points, and the gateway itself 8. A packet then took 57 ms on the wire.
- **Nothing slowed down to save packets.** The budget of 21,000 is the same for any number of cores, so the switches' gaps stayed at zero.
- **Every journal talks to every router.** With 48 and 20 that was 52,000 messages a second, whatever the rate.
- **With 300 storage machines almost every lookup is a packet of its own.** A gateway of four cores had 26,000 to 35,000 a second at 125 commits and 1,500 reads, the larger beside the recorder.

So stores, followers and checkers can be small and many. Gateways and routers must be few and large.
