# Small trials for 0.5

## The questions for real machines

One machine can answer none of these, since it has no wire, and no limit on packets.

1. **Do a checkout's waits fall when its gateway has fewer peers?** 3 TB needs the disks of 150 machines, and with so many no rate has held 100 ms. If the same 300 subscribers on 24 of those machines are much quicker, then placement by heat is worth building.
   The smallest cluster that can tell has those 150 machines, empty, and eight gateways at the target's load for each.
2. **What do the pass and the readers' own replica gain across a real network?** The smallest cluster on record with the target's load for each gateway has 36 machines. Release 0.4.1 runs on the same ones.
3. **Does every step of the trial over 3 TB work on full disks?** Those are generating a history, a sale, healing, the audit and `verify`. Six storage machines are the fewest that can lose one and heal.

## Fewer peers make every wait shorter

The build was 60a5c3ef without its recorded profile, with TLS, `--pin` and `--gateway-cache 0`. It sold as the superuser, who stands in for a role that has a pass. The 169 virtual machines were taken as they came, for 63 core-hours.
Eight gateways of 8 cores, three of them buying, had 48 journals, 3 shards and 8 partitions. The 300 subscribers ran first on 150 machines of 2 cores, and then on 24 of those. Journals paused, and one subscriber was frozen.
Each round took 15 s. All 1.8 million acknowledged commits were found. There was no audit.

| offered | storage machines | commit p50 / p99 | read p99 | lookup | lock | snapshot | verdict | wire | packets/s, busiest gateway and router | echo p50 / p99 |
|--:|--:|---|--:|--:|--:|--:|--:|--:|---|---|
| 4,000 | 150 | 62 / 128 | 130 | 14.4 | 9.0 | 9.1 | 24.3 | 8.3 | 38,600 and 42,000 | 2.3 / 26 |
| | 24 | 36 / 65 | 35 | 7.0 | 5.0 | 4.2 | 13.1 | 4.0 | 29,800 and under 21,400 | 2.5 / 28 |
| 9,000 | 150 | 76 / 252 | 138 | | | | | | | |
| | 24 | 48 / 97 | 39 | | | | | | | |
| 18,000 | 150 | 99 / 257 | 186 | 17.3 | 19.3 | 13.0 | 29.9 | 9.6 | 45,500 and 46,800 | 2.2 / 24 |
| | 24 | 62 / 143 | 47 | 11.2 | 9.4 | 4.7 | 16.9 | 5.2 | 35,200 and under 27,400 | 3.0 / 37 |
| 26,000 | 150 | 197 / 768 | 1,423 | | | | | | | |
| | 24 | 96 / 279 | 73 | | | | | | | |

Times are in ms, and the waits are means. It was a bad day: the worst hosts withheld 50 to 68% of their time, though the median withheld 3 to 6%.

- **Width doubles even the waits that never touch storage,** such as a lock's and a snapshot's. The gateway's machine is past its knee of about 35,000 packets a second, so all that it sends queues. A machine's packets are the resource to save, and a longer beat did not save enough of them.
- **The routers' machines pass the knee too,** at any rate, since each sends every cut to 50 machines.
- **A buying gateway had 29,800 packets a second at only 1,300 commits a second,** with 24 storage machines. It led six journals, where a gateway at the target leads two, so this layout overstates the count.
- **A subscriber costs 3% of a core while almost idle.** The 300 took 8.8 cores at 4,000 commits a second, and 14.4 at 18,000. With 13 on each, the machines of 2 cores were 75 to 80% busy at the higher rate, which adds to the narrow layout's lookups.

So placement by heat is needed for 3 TB, and by itself it may not be enough: the routers and each new order's lookup still reach the many machines.

## The pass halves a commit on real machines

76b9a580 has the pass and the readers' own replica, and still waits for a kept cut. It ran before da644a2b on the same 36 machines of 8 cores, each from `make build`, under the newer load generator.
The layout was that of the earlier runs on 36: twelve gateways, six of them buying, 48 journals and 300 subscribers. Both sold as an ordinary role, with TLS, `--pin`, `--gateway-cache 0`, 8,000 connections for each gateway, pausing journals and a frozen subscriber.
Each round took 25 s, once. All 3.9 million acknowledged commits were found. There was no audit.

| offered | build | commit p50 / p99 | refusal p99 | read p99 | the statements after the first, p50 | echo p50 / p99 | withheld: median, worst host |
|--:|---|---|--:|--:|--:|---|---|
| 20,000 | da644a2b | 60 / 117 | 78 | 38 | 31.5 | 2.6 / 19 | 11%, 41% |
| | 76b9a580 | 30 / 66 | 38 | 47 | | 2.3 / 21 | 11%, 50% |
| 30,000 | da644a2b | 74 / 172 | 122 | 50 | | 2.5 / 21 | 11%, 56% |
| | 76b9a580 | 40 / 81 | 53 | 54 | 7.9 | 2.5 / 18 | 10%, 47% |
| 40,000 | 76b9a580 | 35 / **124** | 80 | 48 | | 2.2 / 16 | 7%, 31% |

The two changes were not measured apart. The statements after the first, which only the pass shortens, account for most of the median's gain. Reads became up to 9 ms slower at the p99, as intended.

- **The target's load for each gateway, which is the last row, still misses.** Eight of its 25 seconds were slow, and the slowest fans were on two buying gateways, with p99s of 201 and 168 ms. That was not traced.
- **One starved host of the sequencer slows everybody.** At 30,000 two of its three hosts withheld 47 and 31%, and a snapshot took 9.8 ms where the next round's took 5.0. This layout has no spare machine for it.
- **Stores are no longer near their limit of packets.** Buying gateways had 28,000 a second, and a sequencer's machine 27,000, so a shorter tick has little room.

## The rehearsal on full disks

76b9a580 ran on six storage machines of 4 cores with two stores each, two gateways of 8 and three other machines of 4. The history was 100 million orders with 1,000 bytes of details, or 108 GB, for 1.2 million accounts.
This and the last trial took 47 core-hours together.

| step | result |
|---|---|
| Generating and attaching | 369 s, for 86.7 GB on disk in three copies. Each part used one thread, which is `restore`'s default on 4 cores, so pass `--threads` |
| `peak` for 20 s | At 3,000 a second the p99s were 93, 41 and 41 ms. At 6,000 they were 195, 115 and 76. One of the two gateways was slow in both |
| A storage machine is killed during a sale of 150 s | Copying began after 30 s, and moved 410 MB of rows a second. **It had 18 of its ranges left after 155 s,** when the watch ended. The sale's p99 was 548 ms, but it was over the limit from nine seconds before the loss |
| Finding the orders | All 664,394 were there |
| The audit | Clean, in under 200 s |
| `verify`, beside the audit and the healing | **No verdict and no output in 200 s.** The cause is unknown |

**So the rehearsal has not passed.** Its healing was not seen to end, and `verify` did not. It must be repeated before a terabyte is loaded, with time for both.

The stock came from a backup of 42 MB, which was copied to every machine. That of the real trial, with 6,000 events, would be 2.2 GB, so its seats need another way in.

## The second rehearsal passed

dc7e8b54 ran `history.steps` on eleven machines as above, over 108 GB, for 10 core-hours. It had no tiers of storage yet.

| step | result |
|---|---|
| Generating the stock and the history | 145 s, for 87.7 GB on disk. Storage's cores were over 80% busy, and the first half of the machines ended 6 s before the last |
| `peak` at 3,000 a second for 40 s, with pausing journals and a frozen subscriber | The p99s were 63, 33 and 27 ms |
| The same for 20 s, with each list opening an old order | **109,** 70 and 53 ms |
| A storage machine is killed during a sale of 40 s | The p99s were **143,** 78 and 68 ms. It was healed 92 s after the kill, nine tenths of it as files, and mostly after the sale had ended. The tightest disk had 2.7 GB left |
| Finding the orders | All were there |
| The audit | Clean, after 114 s |
| `verify`, beside the audit | All 90 ranges agreed after 246 s. For over a minute it waited for two stores |

In the three sales the echo took 2.2, 2.7 and 2.8 ms, with p99s of 14, 23 and 29. The median host withheld 6, 13 and 9% of its time.
