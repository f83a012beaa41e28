# Losing a region

A cluster could not outlast its region. Now there are [two ways](../docs/regions.md): regions as zones, and a standby. In twenty drills a standby took commits within 0.5 s of its primary's death, and lacked at most the last 1.0 s.

## A standby

It is a restore that goes on with each new segment of a continuous backup. So the two clusters share nothing but an archive, may differ in size, and no commit waits.

| question | options | choice |
|---|---|---|
| How is only one whole epoch shown? | One transaction for each segment, which may be far over 255 MiB. Or many, with logins refused | Many. A standby therefore serves no reads |
| What if two commands apply at once? | Repeating a segment is harmless, but not beside somebody who is further on in it, or on the next | One row names the applier and its step, and each commit requires it. `promote` simply takes over, so it needs no running follower |
| What is the seal? | A file of its own, which the shipper would have to look for and could miss. Or a segment of no epochs | The segment. The conditional write that already orders segments decides the race, and a plain restore reads it as it is |
| How does the old primary stop? | The marker of a restore, which also stops reads and leaves open transactions free to commit. Or a field of the topology, under which the sequencer orders no entry | The field. The lost commits can still be read there, and `demote` is the same field, set first |
| Are sequences moved ahead? | No distance is safe for all, and a `smallint` has no room | They are as of that epoch, as on PostgreSQL's asynchronous standby |

`DRILLS=21 tests/bugs/run feed/a_standby_has_an_unbroken_prefix_of_a_lost_primarys_commits.py` has six clients, and eight kills among both clusters' processes and the two commands in each drill.
In twenty the primary was killed whole. Every audit was clean, and no commit was there that began after a lost one. That was a lightly optimized build on three cores, at a few hundred commits a second, with the archive in a directory.

### Keeping up

At first one thread read the log, packed it and stored it, in turn. And since the nodes' pages end at different epochs, its reader came to ask only one node in each round trip.

| option | why not |
|---|---|
| A reader on each thread, for some of the buckets | A node reads all of its log for each reader, so storage would pay once for each thread |
| **One reader that does nothing for each row, and threads that pack pieces of 8 MiB** | Chosen. The archive's format already had pieces. The reader also keeps a page ahead at every node, and is not sent the rows that were replaced |

The standby folds each segment on several threads, by bucket, and one thread commits what they have prepared. Twenty more drills with both changes opened within 0.4 s, and lacked at most 1.0 s.
To catch up with a million changes took the shipper 1.09 s of processor time, where it had taken 1.31, in one run each on three crowded cores. **Neither side has run on a wide cluster.**

### The cost of shipping

**Shipping costs the peak about 3%.** `benchmarks/shipping` ran six turns of each kind on f78fcee7, with eight cores, and the data and the archive in memory:

| | commits a second | µs of processor time for each | storage's part | the shipper's |
|---|---|---|---|---|
| Without a backup | 4,541 (3,841 to 5,099) | 1,233 (1,072 to 1,405) | 87 | |
| With `backup --follow` | 4,401 (4,051 to 4,830) | 1,270 (1,151 to 1,360) | 111 | 14 |

The turns differ by more than the means do. But only storage and the shipper have more work, and together they take a tenth of the whole, reads included.
Five turns of each on three cores beside builds gave 1,481 to 3,792 µs without and 1,026 to 3,227 with, of which the shipper took 3%. Three pairs of fresh clusters there gave 1,321, 1,842 and 1,827 without, and 1,751, 2,409 and 1,789 with, while the machine's load was rising.

Earlier, on three crowded cores, `bench peak` gave 1,108, 1,329, 1,393 and 955 commits a second without a backup and 1,212, 969, 1,138 and 895 with one, which is too noisy to judge. An earlier try, with `bench cold` on b48e2c66, gave 18, 951 and 1,462 commits a second without a backup and 1,325 and 1,192 with one. The machine's load was 1,500, so that says nothing.

No scenario of the simulator has a standby. Its mutants are caught by the crate's own tests, which freeze an applier at every moment of a simulated cluster. The seal's mutant survived at first, because that test's commit had not yet been appended.

## Regions as zones

With the limits as they were, `simulator -s lost-region` passed 30 seeds at 30 and 70 ms. Its network has no TCP, which needs a round trip to widen its window or repeat a packet, and its processors are never busy.
On real processes a ping's limit of 150 ms left 80, and a checker's locks were waited for for 100.

So placement measures the round trip to the furthest zone, and puts it in the topology. Each node could have timed its own peers, but a slow machine would then lengthen its own limits. Only a whole zone's best answer in three rounds counts.
Elections, checkers' reports, pings, routers' reports and the hand-over of locks follow it. Leases of locks do not, since renewals come at a steady pace over any distance. A commit's deadline already followed what was measured.

Two more faults showed once the recorder kept the metrics of a cluster that is unwell:

- **The sequencer's clock ran at a quarter of its pace.** It stands still while five cuts are uncommitted, which at 70 ms was most of the time. Deadlines, leases and suspicions all go by it. Cuts are now a third of the distance apart.
- **A row of 1 MB stopped all commits for seconds.** It needs four round trips, and a router gave up on its tail after 250 ms. Each new tail put another window behind the old one's. Routers and subscribers now allow for that time, and a late slice shows that the journal is alive.

| run of `tests/promises/check zones` | outcome |
|---|---|
| Seed 250859431, 70 ms, before the limits followed the distance. Nine machines on three cores that builds shared, 99% busy | **Failed** B6, D6, D8, D9, D27, D35 and D39: gaps of 3 to 39 s, 113 lost hand-overs of locks, and one zone not spread again within 90 s. No answer was wrong, and no commit lost |
| Seed 896544248, 70 ms, with those limits. Eight cores, 65% busy | Stopped 16 s into its first outage, because the cores were wanted. A lone update of eight partitions took 0.40 to 0.47 s at the median. The longest gap was 1.33 s, before the fault, and 1.05 s after it. Not judged |
| Seed 589132114, 30 ms, with those limits and one outage. Three cores, 97% busy | **Failed** D6: a gap of 1.54 s, where 1.3 is allowed, while the zone took its places back. So letting the roles take turns has not cured that. Not traced. All else held |
| Seed 896544248, 70 ms, one outage, on b5ae17f0. Eight cores, 75% busy | **Failed.** Commits took up to 11 s as the zone took its places back, by the two faults above. It was stopped at its last restart, and not judged |
| The same, with both mended, in a lightly optimized build | The longest gap was 1.32 s, where 1.7 are allowed. **Failed** D9, by five statements with no answer after 40 s. All else held |

Three of those five were changes of schema at the gateway that was cut off for 60 s. They try again after a timeout, and `outages` allows for that while `zones` does not. Two were calls of `nextval` on sequences that other clients restart all the time.
They probably keep arriving too late for each incarnation, which is not traced. And the zone's own gateway took ten seconds to serve again, while its stream replayed the minute.

### The whole course at 70 ms

`check zones --seconds 330 --seed 688095370 --round-trip 70` **failed,** shortly before 0a880a3c, on eight cores that were 65% busy. It lost two zones in turn. No answer was wrong, and no commit lost.

| broken | how | cause |
|---|---|---|
| D6 and D8, twice each | Gaps of 1.99 to 2.59 s, where 1.7 are allowed. None came as a zone was lost | Not traced. That build loaded one catalog at a time, and some gaps came while writes were held back for storage |
| D9, twice | A store was not ready 90 s after its zone's return | It caught up at 0.7 MB/s, one page at a time, and then did the same with the row log. [Since mended](bugs/a-distant-store-caught-up-too-slowly.md), and not by [the first patch](patches/larger-pages-for-distant-peers.patch), which was never run |
| D9 | A statement that draws 40 numbers had no answer after 40 s | Not traced. Its sequence is restarted every two seconds, mostly with `CACHE 1` |
| B6, twice | Rows of 1 MB took 3.0 and 4.0 s to read | Probably a circuit's window, which is 256 KiB at any distance |
| D76 | A slot's consumer had not caught up 120 s after the load | Probably the same, and one page at a time |

No change of schema hung. A window that follows the distance is the next thing to try.

At 30 ms the same build and seed lost all three zones in turn, and **failed** only D6, once: a gap of 1.86 s, where 1.3 are allowed. The other two outages had 1.02 and 1.12 s.
That gap, and the longest at 70 ms, came 20 s after zone a's return, just after all three journals had begun to take their replicas back together. They should probably take turns too.

### The gap at the loss itself

In the simulator, 6 of 12 seeds of `lost-region` have one gap of over a second. Those that we looked at were at 70 ms, took 1.06 to 1.30 s, and came just as a region was lost.
We tried elections that allow nothing for the distance, with half the allowance for checkers and routers. That left seven such gaps where there had been six, so the timeouts are not the cause, and they stay.
Over 24 seeds, no gap at 30 ms reaches a second, so the simulator now holds those to it. At 70 ms, 15 do, of up to 1.40 s. In six of the longest the new generation came 0.92 to 0.98 s after the loss,
and the last gateway's commit 0.36 to 0.47 s after that. By the timers, the first part is 0.38 s until the leader is missed, three round trips to elect one, 0.2 s for the checkers' reports, and a round trip for the cut.
Without any allowance for the distance about 1.15 s would be left. A second needs fewer round trips in the election, or attempts that outlast a generation. Neither was tried.
`a_lost_region_gives_no_gap_of_a_second.py` is marked for it.
Now that [a journal keeps each commit's cut](bugs/barely-later-journals-were-dropped-in-silence.md), which takes another round trip, the same 24 seeds have 20 such gaps. None reaches 1.7 s.

### The checkout's latency

`bench peak --rate 30 --seconds 15`, on nine machines and that build, with no fault. Every audit was clean.

| processors | 30 ms: checkout and read, p50 / p99 in ms | 70 ms |
|---|---|---|
| Eight, with the rest of the machine at a load of 150 | 126 / 210 and 39 / 64 | 333 / 614 and 91 / 162 |
| Three, beside the simulator and builds | 253 / 435 and 70 / 122 | 696 / 2,017 and 158 / 306 |
| Three, starved by builds | 321 / 1,618 and 93 / 379 | 1,423 / 4,383 and 2,007 / 3,195 |
| Three, on an earlier build of 0.4 | 105 / 165 and 33 / 50 | 275 / 428 and 77 / 127 |

### More limits that ignored the distance

- **Blocks of a sequence** began after 16 draws within 100 ms of each other, and a draw took a second. We first added the topology's distance to that limit. With seed 338475867 the longest statement still took 40.1 s, because that course's machines are far apart and have no zones.
  The limit now follows how long the draw itself has waited, and a slow draw counts for up to eight. The longest statement then took 10.5 s with `CACHE 32`, and 20.2 s on the sequence that mostly has `CACHE 1`. There were 661 statements, where there had been 382.
- **Long work** took every answer of over 10 ms for a late one, and so was always gentle. It now allows five round trips more.
- **A gentle scan** took [a round trip for each bucket](reads-beside-copies.md), which is 18 s at 70 ms.
- **A recall of blocks** waited 200 ms for the gateways' answers. It now waits for two round trips more.

The cache still gives a fill 250 ms, and the lease on the schema is 500 ms at any distance.
