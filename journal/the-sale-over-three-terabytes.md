# The sale over three terabytes

**The question.** What does the sale make over 3 TB, and how long do loading, healing and checking take? [Three rehearsals](a-trial-over-terabytes.md) came first.
**The answer.** It made 38,666 commits and 400,215 reads a second for 120 s, with a worst p99 of 163 ms. That is a quarter of the target. From 60,000 offered, the hot stores were overloaded and the p99 was seconds. Nothing was lost.

The build was 64fa9765, unpatched, with default settings and a profile that had not been trained for it. The 247 virtual machines were taken as they came, and had 1,460 cores. The trial took 872 core-hours.

    ledgerline plan big{1..118},cores=8,disk=25 small{1..129},cores=4,disk=25 --rate 150000 --size 727 --journals 48 --subscribers 348
    ledgerline generate --accounts 30000000 --events 12000 --history 2560000000 --details 1000 --covering-index
    ledgerline bench peak --connections 8000 --pool lifo --steer --buyers 30 --rate RATE

That gave 72 gateways, 18 hot machines with five stores each, and 129 cold ones with two. Three copies took 2.2 TB.

## The load took 12 minutes, and needed an operator

Half of the 147 parts were done after 239 s, and nine in ten after 283. One store of one trio then held up the end until 728 s.

1. The first 18 parts run on the hot machines, which have twice the cores. Their shares are the first buckets, so three cold trios got their files twice as fast as the others, and fell behind.
2. A builder that does not hear within 30 s that its rows are safe attaches them again. Parts 0 and 1 also take over a span that has stood still for 20 s.
3. A file that replaces rows cannot go to the last level, so each repeat costs a compaction, and the store falls further behind. One store attached 774 files for 556.
4. Part 0 gave up after 120 s without progress, and said to run it again.

We ran it again with three parts, which fed the same loop. We then emptied the slowest store, which did not help: it replayed the attachments from the journal, and counted as a replica that lacks them.
**What worked was one part on two cores.** It finished in 38 s. We froze the emptied store, and placement rebuilt its ranges elsewhere.

The release has one cure for this, which was made for another reason: [a load now waits for crowded stores](loads-through-files.md) before it attaches. It has not run at this size. Shares should also be dealt so that quick parts do not serve the same stores.

The seats reached the hot tier only at the end of the load. Our guess is that placement never had a complete measurement before that: it needs one of every bucket, and forgets them when the sequencer's leader changes.

## Every round

Journals paused and a subscriber was frozen in all rounds but the last. The third column says what was wrong at the time.

| offered | seconds | | commits/s | reads/s | commit p50 / p99, ms | refusal p99 | read p99 | echo p50 / p99 |
|--:|--:|---|--:|--:|---|--:|--:|---|
| 40,000 | 10 | The first sale, cut short | 1,855 | 40,691 | 33 / 85 | 28 | 51 | 2.0 / 21 |
| 100,000 | 10 | Cut short | 30,525 | 298,237 | 1,925 / 7,209 | 8,602 | 6,595 | 2.5 / 41 |
| 165,000 | 10 | Cut short | 34,715 | 293,657 | 1,802 / 4,977 | 6,636 | 3,973 | 2.4 / 30 |
| 20,000 | 8 | | 19,662 | 200,082 | 54 / 120 | 77 | 73 | 2.5 / 25 |
| 60,000 | 8 | | 47,846 | 562,185 | 118 / 4,833 | 7,168 | 3,174 | 3.3 / 30 |
| 30,000 | 8 | The hot machines' files had just been read once, by `cat` | 29,253 | 299,741 | 59 / 135 | 95 | 82 | 2.7 / 26 |
| 45,000 | 8 | | 43,093 | 449,423 | 78 / 204 | 169 | 134 | 2.9 / 29 |
| [65,000](results/247-65000.json) | 8 | | 54,356 | 643,467 | 129 / 4,710 | 4,444 | 2,581 | 3.3 / 45 |
| 90,000 | 8 | Cut short | 59,754 | 671,436 | 622 / 6,554 | 7,086 | 6,717 | 3.6 / 51 |
| [**40,000**](results/247-40000.json) | **120** | | **38,666** | **400,215** | 59 / **163** | 120 | 104 | 2.8 / 27 |
| [40,000](results/247-old-orders.json) | 15 | Each list opens an old order | 38,704 | 400,034 | 55 / 136 | 106 | 84 | 2.9 / 23 |
| 10,000 | 10 | | 9,885 | 99,977 | 39 / 93 | 51 | 41 | 2.1 / 20 |
| [30,000](results/247-healing.json) | 150 | A cold machine is destroyed | 29,159 | 300,085 | 64 / 172 | 131 | 88 | 2.4 / 24 |

The median host withheld 1 to 4% of its time, and the worst 51 to 62%. The first round's latencies mean nothing, since it had 660,000 errors of 40001 and served few.
All 13.9 million acknowledged commits were found. **Healing took 110 s** from the machine's end, no request failed meanwhile, and the longest gap between commits was 140 ms.
We had timed the fault too early: the machine went while the clients were still connecting, 21 s before their first request. So the sale covered the rebuilding, and not the moment of the loss. Only the first rehearsal had that under load.
The audit was clean after 135 s. The index of accounts had 2,572,519,940 orders. `verify` read 17.3 billion rows in 284 s, and all 2,950 ranges agreed.

## Where the time goes, at 40,000

The limits are those of [the earlier runs](where-the-time-goes.md#against-the-limit): four bare echoes in a row for a checkout, two for a read, and 310 µs of processor time.

| | measured | limit | ratio |
|---|--:|--:|--:|
| A typical commit, ms | 59 | 15 | 4.0 |
| The slowest 1% of commits begin at | 163 | 62 | 2.6 |
| The slowest 1% of reads begin at | 104 | 41 | 2.6 |
| Processor time for a commit, in the database's processes, µs | 7,056 | 310 | 23 |

| phase | half done, s | 90% | last | computing | kernel | disk | withheld | idle | why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Generating | 239 | 283 | 728 | 18% | 14% | 0% | 6% | 62% | One trio's repeated files. Only the storage machines have work |
| The sale with the lost machine, and finding its orders | 189 | 189 | 189 | 11% | 16% | 0% | 5% | 67% | All end together |
| The audit and `verify` | 117 | 135 | 284 | 25% | 13% | 1% | 3% | 59% | `verify` is one process, which asks all stores |

| hosts of | count | computing | kernel | disk | withheld | idle | packets/s, mean and most |
|---|--:|--:|--:|--:|--:|--:|---|
| gateways, with the load generators | 72 | 16% | 21% | 0% | 8% | 55% | 14,495 and 26,378 |
| storage, hot and cold | 146 | 17% | 17% | 1% | 7% | 58% | 6,150 and 33,959 |
| checkers | 8 | 14% | 20% | 0% | 6% | 61% | 19,627 and 26,836 |
| journals' followers | 6 | 8% | 23% | 7% | 16% | 47% | 11,568 and 13,841 |
| the sequencer | 6 | 5% | 16% | 0% | 3% | 75% | 17,704 and 33,026 |
| routers | 8 | 7% | 21% | 0% | 9% | 63% | 28,653 and 32,739 |

The mean waits were 18.7 ms for a lookup, 8.5 for a lock, 10.3 for a snapshot and 19.3 for a verdict. The slowest commits spent 60 ms in their first statement, 70 in the others and 37 in `COMMIT`.

## What stands in the way

1. **The hot stores.** We had feared for the cold ones, and they had room. The busiest hot machines were 73% busy at 40,000 a second. At 60,000 one hot trio refused most of its reads as overdue, and gateways asked the next replica, which was as full.
   Without a history, the same 18 machines had carried [142,000 a second](where-the-time-goes.md#the-second-run-on-another-bad-day). Here a hot store's thread took about 50 µs for each read. Four things differed, and we could not tell them apart, since we had no profiler on those machines:
   - There were five stores on a machine and not 17, so a machine had five threads for its reads. That was our choice, to keep the subscribers near 300.
   - There were 600 million seats and not 250 million, and they had come as files, so a fifth of the reads missed the store's cache. Reading the files into the page cache changed nothing.
   - Placement moved hot ranges all the time, up to 130 in a second. The hot machines wrote up to 40 MB a second.
   - The hot stores relay every new order's key.
2. **Overload at a store is still not graceful.** Goodput stayed near 55,000 a second, but with queues of seconds. The first sale after the load was far worse, and we do not know why.
3. **The fixed cost of width.** The sequencer's leader and the routers had 30,000 packets a second at only 20,000 commits, which is near these machines' knee. A verdict took 19 to 21 ms at any rate.
4. **The hosts.** Four bare echoes alone took 62 ms at the p99.

The rehearsals had one hot trio at 11,500 a second, which is under half of a trio's share of the target. **So they never tested the hot tier.** The next one should give one hot trio 27,000 a second and 100 million seats, with a profiler.

## The question for a last, small run

What does the release itself hold for three runs in a row? The borrowed time that is left pays for 32 machines. Their stock also comes as files, so they show whether that alone makes stores dear.

[The results](../docs/results.md#many-machines) have the answer: 29,541 commits a second, with worst p99s of 98, 108 and 83 ms. The rounds of 8 s before them had these:

| offered | commits/s | reads/s | commit p50 / p99, ms | refusal p99 | read p99 |
|--:|--:|--:|---|--:|--:|
| 12,000 | 11,826 | 119,585 | 29 / 59 | 29 | 44 |
| 20,000 | 19,858 | 199,594 | 32 / 83 | 50 | 53 |
| 27,000 | 26,759 | 266,666 | 30 / 85 | 69 | 71 |
| 35,000 | 34,655 | 356,840 | 27 / 59 | 49 | 225 |

Its six storage machines carried 5,000 commits a second each, at 660 µs for a commit. The hot machines over 3 TB were full at about 3,000 each. So stock from files is not dear by itself, and the first sale after it was sound. That leaves the other suspects.
**This is no gain on 0.4.0,** which held 137 commits a second for each core on 36 machines, with settings made by hand, where this is 115. The days differ, and we did not run both.

In the run with faults, the storage machine's data was not on the disk that loses unsynced writes, and it never came back. Its loss cost nothing visible for 30 s. Then the rebuilding began on five machines that were already 80% busy, and reads waited for up to 3.4 s. So copies for a repair do not yield enough to a sale.
