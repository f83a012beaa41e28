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
