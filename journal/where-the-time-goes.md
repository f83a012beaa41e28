# Where the time goes

## The questions for real machines

One machine can answer none of these. It has no wire, no limit on packets and no starved hosts.

1. **Where does the time go at the target's rate, now that the pass and the readers' own replica are in?** The smallest cluster that has made that rate has 99 machines of 8 cores.
2. **Does half the tick gain there, or do its packets cost more?** The settings take turns within one sale, so that all meet the same hosts.
3. **What do a loss of power, a cut and the death of the sequencer's leader cost at that rate?**

## The first run, on a bad day

The build was 4b4d3a08 with a fresh profile and [settings that change while it runs](patches/target-variants.patch), set as in 4b4d3a08 but for one router for each machine's stores.
`plan --rate 150000` laid out 99 virtual machines, taken as they came. Settings were the defaults, with TLS, an ordinary role, 26 buyers, pausing journals and a frozen subscriber. It took 197 core-hours.

| offered | seconds | commits/s | reads/s | commit p50 / p99, ms | refusal p99 | read p99 | echo p50 / p99 | withheld: median, worst host |
|--:|--:|--:|--:|---|--:|--:|---|---|
| [110,000](results/99-bad-day-110000.json) | 25 | 99,791 | 1,102,186 | 61 / 214 | 237 | 324 | 4.7 / 40 | 14%, 63% |
| 165,000 | 25 | 137,375 | 1,606,652 | 92 / 589 | 722 | 2,376 | 4.7 / 37 | 11%, 65% |
| [140,000](results/99-bad-day-collapse.json), settings in turn | 120 | 114,437 | 1,374,972 | 2,109 / 11,305 | 11,633 | 10,158 | 5.1 / 47 | 12%, 70% |

All 22.9 million acknowledged commits were found. There was no audit. In the last row 2.6 million requests timed out, and the stock ran low.

### Against the limit

The limit of a wait is that of bare echoes between random hosts in the same seconds, drawn independently: four in a row for a checkout, and two for a read. It leaves out syncs, work and queues for seats.
The limit of processor time is 310 µs for a commit and its ten reads, which adds up [the measured costs of its parts](../docs/budget.md). These are from the first row.

| | measured | limit | ratio |
|---|--:|--:|--:|
| A typical commit, ms | 61 | 25 | 2.4 |
| The slowest 1% of commits begin at | 214 | 94 | 2.3 |
| A typical read | 46 | 11 | 4.1 |
| The slowest 1% of reads begin at | 324 | 61 | 5.3 |
| Processor time for a commit, in the database's processes, µs | 1,953 | 310 | 6.3 |
| The same with the load generators and the tunnels | 3,222 | | |

**On such a day four bare echoes alone take 94 ms at the p99.** So the target can hold only if the work keeps off the starved hosts.

### The phases

`phases.py` gives these. Times are from each step's start, and the shares are of all 792 cores until nine hosts in ten were done.

| phase | half done, s | 90% | last | computing | kernel | disk | withheld | idle | why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Starting | 6 | 6 | 14 | 5% | 5% | 0% | 5% | 85% | The leading host waits for health |
| Loading 180 million rows | 48 | 58 | 78 | 7% | 10% | 0% | 11% | 72% | Two hosts withheld 39 and 51%, and had equal shares. Then one host analyzes |
| Two rounds, and finding their orders | 106 | 107 | 107 | 16% | 18% | 0% | 17% | 50% | All end together |

### The cores during the sale

Sending is most of the kernel's share. The tunnels, which no process of ours includes, are 11 of the 41 busy points.

| hosts of | count | computing | kernel | disk | withheld | idle | packets/s, mean and most |
|---|--:|--:|--:|--:|--:|--:|---|
| gateways, with the load generators | 58 | 20% | 24% | 0% | 23% | 34% | 16,201 and 30,799 |
| storage | 18 | 26% | 21% | 0% | 17% | 36% | 21,149 and 25,542 |
| checkers | 5 | 24% | 17% | 0% | 8% | 51% | 20,553 and 27,739 |
| journals' followers | 6 | 7% | 20% | 5% | 12% | 55% | 13,130 and 15,621 |
| the sequencer | 6 | 3% | 11% | 0% | 5% | 80% | 13,608 and 31,959 |
| routers | 6 | 12% | 19% | 0% | 12% | 57% | 29,651 and 32,552 |
| all | 99 | 19% | 22% | 0% | 18% | 41% | 17,793 and 32,552 |

### What requests waited for

| ms | a connection | `BEGIN` | the first statement | the others | `COMMIT` | contested |
|---|--:|--:|--:|--:|--:|--:|
| A typical commit | 0.7 | 1.4 | 15.7 | 19.1 | 23.2 | 14% |
| A slow commit | 2.1 | 7.2 | 70.0 | 60.7 | 60.8 | 46% |
| A slow refusal | 1.2 | 4.2 | 213.6 | | 19.5 | 100% |
| A typical read | 1.0 | | 41.5 | | | |
| A slow read | 232.4 | | 109.3 | | | |

The mean waits were 17.6 ms for a lookup, 15.8 for a lock, 15.3 for a snapshot and 20.2 for a verdict. A lookup's were 6.8 on the wire, 3.0 for the stream, 2.5 for beats and 5.3 in nodes and hand-offs.

### Why the slowest were slowest

- **Work stayed on starved hosts.** Buyers were spread over 40 gateways. Verdicts took 17 ms on calm ones, and 28 to 88 on those that withheld over 24%. A storage machine that withheld 59% still served 13,000 reads a second.
- **The routers were full.** Each took 0.7 to 0.8 of its one thread and up to 32,000 packets a second, of which 21,000 were the gateways'. They relay the readers' snapshots, and the stream waits behind those.
- **Overload did not end by itself.** Three of the five checkers' machines did nearly all their work. In the long run one checker's thread fell behind, queues for seats grew, and the cluster stayed slow for two minutes at a rate that it had nearly carried before.

### What went wrong with the trial

The settings' turns say nothing, since the collapse swamped them. We should have chosen their rate after seeing the day's first round.
To change the later steps we killed the running script on all hosts. Those that noticed first took that for the trial's end and deleted their data, as they are meant to. So the faults were never tried, and 75 core-hours bought nothing. `trial.py` can now leave its cluster running for a further file of steps.

## Three costs that the profiles showed

| cost | cause | change | gain by itself |
|---|---|---|---|
| Over half of a router's thread | It searched each epoch twice for each range of each subscriber, comparing whole keys | Searches gallop over the keys' first eight bytes | For an epoch of 1,500 changes, one table's 85 ranges take 14 µs in place of 41, and 85 empty ranges 3.7 in place of 36. Merging takes 191 in place of 240. One run each, on one busy machine |
| 4% of a core on a router's machine, and up to 12% on a storage machine | The authority's key was on P-384, which every handshake checks | New authorities use P-256, as the machines' keys did | Not measured alone |
| About 20 handshakes a second there | Every console read its password every few seconds, through new connections | It reads only after a change of schema | Not measured alone |

Stolen time wanders. Between one minute and a later one, the hosts' shares correlate by 0.5 to 0.9, and by 0.35 between the load and the sale's start. So roles cannot be given to calm hosts in advance.

## The questions for a second run

Does the target hold once work keeps off starved hosts, with a quarter more machines to make room for that? If not, what rate does, and what do the faults and the rush cost there? The first run's 99 machines had no such room.

## The second run, on another bad day

**No rate held 100 ms, and a storage stall at a high rate collapses the cluster for as long as the load stays.** Nothing was lost.

The build was c25561f2, unpatched, with default settings. `plan --rate 150000` laid out 124 machines of 8 cores, taken as they came, of which we named seven for checkers. That gave 81 gateways, with 32 buyers.
The rest was as in the first run, and it took 438 core-hours. Each row is one round, in this order.

| offered | seconds | commits/s | reads/s | commit p50 / p99, ms | refusal p99 | read p99 | echo p50 / p99 | withheld: median, worst host |
|--:|--:|--:|--:|---|--:|--:|---|---|
| [80,000](results/124-80000.json) | 12 | 75,403 | 799,806 | 51 / 121 | 108 | 103 | 4.0 / 31 | 16%, 52% |
| 120,000 | 12 | 109,668 | 1,199,607 | 57 / 150 | 158 | 117 | 3.9 / 33 | 14%, 49% |
| [165,000](results/124-165000.json) | 12 | 142,047 | 1,652,655 | 72 / 265 | 343 | 147 | 3.9 / 29 | 12%, 53% |
| 50,000, with 20 buyers | 12 | 48,426 | 499,103 | 38 / 116 | 93 | 77 | 3.8 / 36 | 16%, 61% |
| 80,000, with 20 buyers | 12 | 75,676 | 799,496 | 45 / 144 | 127 | 93 | 3.9 / 33 | 16%, 62% |
| [175,000](results/124-collapse.json) | 120 | 82,256 | 1,748,814 | 10,035 / 20,070 | 17,121 | 338 | 4.6 / 40 | 12%, 52% |
| [110,000, with faults and the recorder](results/124-faults-110000.json) | 90 | 39,937 | 1,099,968 | 10,035 / 20,070 | 18,514 | 239 | 4.8 / 51 | 15%, 65% |
| 60,000, with a slot, and one part missing | 10 | 57,402 | 600,088 | 53 / 145 | 119 | 120 | 3.8 / 37 | 13%, 60% |
| [30,000, with 20 buyers, faults and the recorder](results/124-faults-30000.json) | 65 | 29,334 | 300,058 | 46 / 131 | 108 | 90 | 4.2 / 38 | 16%, 64% |
| da644a2b, 50,000 | 12 | 45,786 | 500,159 | 127 / 298 | 264 | 101 | 4.4 / 85 | 17%, 68% |
| [da644a2b, 80,000](results/124-da644a2b.json) | 12 | 70,216 | 799,220 | 130 / 306 | 325 | 88 | 4.6 / 79 | 15%, 67% |
| da644a2b, 120,000 | 12 | 101,034 | 1,199,990 | 141 / 341 | 392 | 104 | 4.6 / 74 | 14%, 64% |

Every acknowledged commit was found. The audit of 24.2 million orders was clean, and all 547 ranges agreed. Both came before the last row of the new build.
da644a2b ran last, with `--pin --gateway-cache 0 --beat 0`. Its echo was much worse, three of its 81 parts never began, and its small stock ran low. So its rows show only that commits took over twice as long, and reads no longer.
The second run also had more machines than the first, and a better echo, so the gain between them is not the changes' alone.

### Against the limit, at 165,000

| | measured | limit | ratio | the first run, at 165,000 |
|---|--:|--:|--:|--:|
| A typical commit, ms | 72 | 20 | 3.7 | 92 |
| The slowest 1% of commits begin at | 265 | 76 | 3.5 | 589 |
| The slowest 1% of reads begin at | 147 | 47 | 3.1 | 2,376 |
| Processor time for a commit, in the database's processes, µs | 1,789 | 310 | 5.8 | |

| phase | half done, s | 90% | last | computing | kernel | disk | withheld | idle | why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Starting | 6 | 6 | 8 | 3% | 5% | 0% | 3% | 88% | The leading host waits for health |
| Loading 280 million rows | 106 | 123 | 136 | 8% | 8% | 0% | 7% | 77% | Hosts that withheld a fifth, and then the one that analyzes |
| Three rounds, and finding their orders | 104 | 105 | 105 | 13% | 15% | 0% | 13% | 59% | All end together |

| hosts of | count | computing | kernel | disk | withheld | idle | packets/s, mean and most |
|---|--:|--:|--:|--:|--:|--:|---|
| gateways, with the load generators | 81 | 22% | 21% | 0% | 14% | 43% | 11,164 and 26,839 |
| storage | 18 | 33% | 22% | 0% | 16% | 29% | 21,415 and 26,493 |
| checkers | 7 | 23% | 16% | 0% | 13% | 48% | 18,044 and 24,816 |
| journals' followers | 6 | 7% | 20% | 5% | 10% | 58% | 13,589 and 14,613 |
| the sequencer | 6 | 4% | 17% | 0% | 16% | 62% | 17,657 and 33,522 |
| routers | 6 | 10% | 20% | 0% | 11% | 60% | 25,423 and 30,613 |

The mean waits were 18.0 ms for a lookup, 19.9 for a lock, 14.6 for a snapshot and 21.1 for a verdict. Stores now wait 1.1 ms for the stream, and the most starved gateways and stores get almost nothing.
But storage is now the fullest role. Gathering work on its calmer machines took two of them to 70% busy at only 80,000 a second.

### What stands in the way

1. **The collapse.** At 175,000 the cluster made about 147,000 a second for 50 s. Then lookups took 52 ms for a moment, and it never recovered. At 110,000 a storage machine's loss of power did the same within two seconds.
   Over the first of those runs, checkers' threads took 452,000 requests a second for 82,000 commits. Their input waited in the switch, at the worst hosts 1.1 s for requests and 2.3 s for the stream. The sequencer then took busy checkers for dead, and their heirs met the same crowd. [Their turns are now short](the-collapse-at-the-checkers.md#the-second-collapse).
2. **A verdict takes 20 ms, even at half the rate.** That is five echoes, for four hops. All six of the sequencer's hosts withheld about a fifth, so spares could not help.
3. **The hosts.** Four echoes in a row took 76 ms at the p99, which leaves 24 for syncs, work and the queue for seats. [At such round trips the contested seats are nearly always held](the-hold-of-a-seat.md).

### Faults, and the rush

At 30,000 a second a storage machine lost power, a checkers' machine was cut off for 8 s, and the sequencer's leader was killed. No request failed, and the recorder found no promise broken in 67,303 operations. Its longest gap was 0.8 s.
The worst seconds after the three had p99s of 865, 430 and 138 ms. Recovery within 5 s cannot be judged, since over half of all seconds were above 100 ms.
**At 110,000 the recorder gave no verdict** within its 200 s, probably because its consumer had minutes of the sale to read.

[The rush](results/124-rush.json) sold exactly 50,000 seats while a consumer caught up. **The p99 of a fan's answer was 440 ms.** We ran it without `--steer`, so hosts that withheld 60% had their full share. The echo took 2.7 ms, and 27 at the p99. The consumer read 9 MB a second, and had not caught up by the end.
