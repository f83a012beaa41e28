# What the fixes of 0.4 cost

**The problem.** Ordered ids, the detection of second histories and the fixes to durability add work to common paths, and the executor became five crates. On a busy machine `box-office` seemed 30% slower.
**The decision.** They stay, whatever they cost.
**The number.** On 92c1261d, nothing that three runs can show in the on-sale, and about 6% in `box-office` and `storefront`. The p99 of `storefront` rose by a quarter.

## Method

e0bd83f0 and the later commit ran in turn on one otherwise idle virtual machine with 32 cores (AMD EPYC), which also ran the clients. Each binary came from its own `make build`,
and each run printed its binary's hash. No round was discarded. A run is:

    benchmarks/onsale/cost.py target/release/ledgerline --seconds 8 --shops box-office storefront festival-passes reserved-seating

- The on-sale has a new cluster with one gateway, `--gateway-cache 0`, a million accounts and 40 events. Three loads follow each other on those data: one pgbench client's uncontested checkouts for 4 s,
  `peak` with 1,024 connections for 8 s, and `hot` with 512 for 4 s. Both sales warm up for 2 s and end with an audit.
- Each shop has a new cluster with default settings, its usual count of clients (64 in `box-office`, otherwise 256), 1 s of warm-up, and an audit before and after. The two held-out shops were run, and not read.
- The clients' role is no superuser. In the on-sale it has grants on the four tables, and in the shops it owns the database.
- Processor time is that of the cluster's processes while the sale is measured, compaction included, over its commits. So a commit of `peak` carries its ten reads.
- All loops are closed. The p99s compare the two commits at saturation, and do not tell at which rate a p99 stays within 100 ms.

## 92c1261d

The hashes began 7fa765a4 and 027ce37e. Every audit was clean. The host was calm: in each run the cores waited for it 2 to 13 s in all.

| | e0bd83f0 | 92c1261d | the medians' ratio |
|---|--:|--:|--:|
| **`peak`, commits a second** | 11,070 / 10,955 / 10,484 | 11,289 / 11,225 / 10,516 | 1.02 |
| p99 of commits, ms | 57.9 / 57.6 / 66.9 | 62.1 / 55.0 / 140.2 | 1.07 |
| p99 of reads, ms | 17.0 / 18.2 / 18.2 | 16.9 / 16.7 / 17.6 | 0.93 |
| processor µs for a commit | 1,962 / 1,966 / 2,084 | 1,926 / 1,943 / 2,050 | 0.99 |
| … gateway | 1,242 / 1,236 / 1,295 | 1,211 / 1,221 / 1,285 | 0.98 |
| … storage | 289 / 283 / 320 | 289 / 284 / 315 | 1.00 |
| … journal | 192 / 204 / 210 | 192 / 199 / 199 | 0.98 |
| … sequencer | 122 / 130 / 134 | 122 / 122 / 131 | 0.94 |
| … checker | 64 / 60 / 66 | 61 / 62 / 66 | 0.97 |
| … router | 53 / 54 / 58 | 51 / 55 / 55 | 1.02 |
| **`hot`, commits a second** | 14,190 / 15,083 / 14,930 | 15,517 / 14,529 / 14,138 | 0.97 |
| p99, ms | 53.8 / 47.0 / 49.9 | 47.4 / 50.6 / 52.2 | 1.01 |
| processor µs for a commit | 1,557 / 1,466 / 1,482 | 1,439 / 1,533 / 1,566 | 1.03 |
| **A lone checkout, mean ms** | 4.00 / 3.49 / 3.43 | 3.46 / 3.85 / 4.04 | 1.10 |
| **`box-office`, checkouts a second** | 910 / 936 / 937 | 878 / 914 / 812 | 0.94 |
| p99, ms | 283 / 324 / 280 | 343 / 285 / 408 | 1.21 |
| **`storefront`** | 1,377 / 1,438 / 1,427 | 1,343 / 1,386 / 1,321 | 0.94 |
| p99, ms | 1,009 / 1,118 / 1,076 | 1,305 / 1,430 / 1,333 | 1.24 |
| **`festival-passes`** | 3,461 / 3,541 / 3,540 | 3,176 / 3,609 / 3,489 | 0.99 |
| p99, ms | 193 / 247 / 213 | 310 / 220 / 243 | 1.14 |
| **`reserved-seating`** | 2,078 / 1,972 / 2,098 | 1,716 / 2,083 / 1,991 | 0.96 |
| p99, ms | 117 / 126 / 119 | 143 / 129 / 124 | 1.08 |

The ranges overlap in every row but the p99 of `storefront`. Both `box-office` and `storefront` were slower in each of the three pairs. Which fix costs how much has not been measured,
and the one p99 of 140 ms in `peak` has not been traced. The [30% of `box-office`](one-owner-for-a-sequence.md) came from three busy cores, and did not recur with cores to spare.

## 186b0f50

It was measured in the same way, on a fresh machine with new builds, whose hashes began 9a429215 and 83c3982b. Every audit was clean.
**These runs show neither a cost nor its absence.** The host was busy by fits, and one binary's rate varied by up to 1.8 times. Only the last run of 186b0f50 was calm, and its rates are like those of the first table.

| | e0bd83f0 | 186b0f50 | the medians' ratio |
|---|--:|--:|--:|
| seconds that the cores waited for the host | 166 / 91 / 191 | 170 / 172 / 3 | 1.02 |
| **`peak`, commits a second** | 12,004 / 8,385 / 6,586 | 10,642 / 7,804 / 11,202 | 1.27 |
| p99 of commits, ms | 56.3 / 71.4 / 90.2 | 63.7 / 77.4 / 61.1 | 0.89 |
| p99 of reads, ms | 16.1 / 20.6 / 26.9 | 19.4 / 22.7 / 18.9 | 0.94 |
| processor µs for a commit | 1,801 / 2,148 / 2,554 | 1,918 / 2,225 / 1,878 | 0.89 |
| … gateway | 1,141 / 1,401 / 1,650 | 1,212 / 1,463 / 1,167 | 0.87 |
| … storage | 261 / 313 / 386 | 275 / 310 / 286 | 0.91 |
| … journal | 178 / 172 / 203 | 188 / 180 / 192 | 1.06 |
| … sequencer | 115 / 134 / 160 | 128 / 141 / 127 | 0.96 |
| … checker | 58 / 70 / 84 | 60 / 71 / 55 | 0.86 |
| … router | 49 / 57 / 70 | 56 / 60 / 52 | 0.98 |
| **`hot`, commits a second** | 16,865 / 14,760 / 9,586 | 14,896 / 10,245 / 15,317 | 1.01 |
| p99, ms | 42.6 / 51.5 / 72.6 | 52.5 / 70.1 / 49.0 | 1.02 |
| processor µs for a commit | 1,322 / 1,407 / 1,797 | 1,409 / 1,756 / 1,408 | 1.00 |
| **A lone checkout, mean ms** | 3.54 / 3.89 / 4.48 | 4.36 / 4.39 / 3.35 | 1.12 |
| **`box-office`, checkouts a second** | 782 / 962 / 636 | 913 / 682 / 925 | 1.17 |
| p99, ms | 375 / 254 / 445 | 279 / 372 / 404 | 0.99 |
| **`storefront`** | 938 / 1,439 / 1,215 | 1,420 / 1,040 / 1,491 | 1.17 |
| p99, ms | 1,615 / 1,062 / 1,176 | 1,186 / 1,743 / 1,371 | 1.17 |
| **`festival-passes`** | 2,263 / 3,498 / 3,261 | 3,556 / 3,433 / 3,618 | 1.09 |
| p99, ms | 478 / 304 / 302 | 229 / 297 / 297 | 0.98 |
| **`reserved-seating`** | 1,478 / 1,692 / 2,132 | 1,367 / 2,003 / 2,073 | 1.18 |
| p99, ms | 169 / 189 / 114 | 165 / 125 / 125 | 0.74 |

After each run of 186b0f50 came a third binary (b2129407): that commit with the patch of 87d9780b, which looks up an insert's keys while its serial number is drawn.
It made 522 / 939 / 952 checkouts a second in `box-office`, with p99s of 452 / 298 / 296 ms, and 922 / 1,503 / 1,470 in `storefront`, with 1,580 / 1,326 / 1,293 ms. Every audit was clean.
In the calm round that is 1.03 and 0.99 of the rates without the patch, and one pair cannot tell those from noise.

13a92d78 was not timed. The script ran on it once, on three shared cores with `--accounts 10000 --events 3 --seconds 4`, and the audits of `peak`, `hot`, `box-office` and `storefront` were clean.

## Runs that failed

Three rehearsals of the script failed, on three busy cores with 10,000 accounts. Two, one on each of e0bd83f0 and f5dc6790, asked `bench cold` for one connection, and it takes two at least. So the lone client is pgbench.
In the third, `up --port 14500 --gateway-cache 0` of f5dc6790 ended before it was ready, in an empty directory. The script then discarded the log, so the cause is not known. The same command worked seconds later.
Other clusters ran on that machine, so a port may have been taken. The script now prints the log.
