# Where the leads ended

A review of 95cb781 left nine things that had been seen and had no reproduction, and four caveats that the documents had put in place of a fix.
This is how each stood on 18dfe327. Runs are those of [the promise check](../tests/promises/RESULTS.md).

## Seen, and not explained

| | what was seen | its end |
|--:|---|---|
| 1 | Gaps of 1.67, 2.68 and 3.68 s on a shared disk, the last with no fault | **Not seen again, and not proved.** A stall of that disk is the likely cause. Runs 26, 38 and 54 had their data in memory, and no gap of a second after a kill or a freeze |
| 2 | With 300 subscribers, commits stop every ten seconds beside an old snapshot | **Fixed:** [all storage saved it at once](bugs/all-storage-saved-a-snapshot-at-once.md). Run 43, which still had such gaps, was before the fix. After it, `wide` was reported to pass on 4ffff453, but that log is lost |
| 3 | A gap of 4.4 s when the leader's machine lost power | **Not seen again, and not proved.** In that run the recorder itself stood still three times, for 2.7 to 5.9 s. It now [notes such stalls, and fails on a gap without one](bugs/the-fault-test-passed-with-gaps.md). The gaps of 4 s at the leader's switch were [a bug, and are fixed](bugs/a-switch-stopped-all-commits.md) |
| 4 | "Snapshot too old" in 12 of 20 large transactions, and 23 of 64 rewrites acknowledged | **Fixed** where there is no rival: [a checker's short past](bugs/long-work-failed-without-a-rival.md), and [its lost locks](bugs/a-backfill-failed-with-its-checker.md). A reproduction takes ten transactions of 290 MB through kills and `scale`. So is [a load at PostgreSQL's READ COMMITTED](bugs/a-load-lost-its-tables-lock.md). The share of rewrites has not been measured again |
| 5 | Three hours of `scripts/hostile-statements` failed on time | **Fixed.** [Two loops had no checkpoint](bugs/two-loops-had-no-checkpoint.md). The script also [counted its own waits](bugs/hostile-statements-timed-its-own-threads.md). [An hour has passed since](../docs/limits.md#how-it-is-tested) |
| 6 | 4% of the regression statements neither agree nor are refused | **Read, and five bugs fixed:** [the rest of the regression scripts](the-rest-of-the-regression-scripts.md) gives the cause of each. What is open has marked tests. Those where both sides fail with different codes were not sorted |
| 7 | The lists of what differs, and what the journal calls unmended | **In part.** [Seven admitted differences](bugs/small-differences-were-admitted.md) are fixed, and others are among the known issues. Many entries under "What differs" and "What is left" are limits of the design or of speed, and have no test. Nobody has gone through them one by one |
| 8 | Two reads of 3.05 and 3.69 s, in a flurry of faults around a `scale` | **Likely fixed, and not proved.** [Each lookup had two seconds](bugs/each-lookup-had-two-seconds.md), which gives just such times. No recorded run from 18 to 55 broke that limit. The record was not kept, and its seed now deals other faults |
| 9 | With one subscriber frozen, a sale once fell to 0.71 of its rate | **Not seen again, and not explained.** Three further runs had given 1.03 to 1.07, and three with nothing frozen 0.90 to 1.14. [On 782cca0b](#lead-9-measured-again) five gave 1.02 to 1.13 |

### Lead 9, measured again

One cluster of 782cca0b had two gateways, three journals and twelve subscribers, on eight cores of its own and with its data in memory.
It ran `bench cold --connections=64 --seconds=16` again and again, at about 2,600 commits a second. In every other sale a subscriber, chosen at random, was frozen for the second half.
Each figure is the rate of the last eight seconds over that of the six before.

| | each sale |
|---|---|
| one subscriber frozen | 1.13, 1.13, 1.02, 1.09, 1.10 |
| nothing frozen | 0.93, 1.04, 0.95, 0.95 |

No request failed in those nine. A tenth sale, with nothing frozen, ran out of seats and does not count. The first run's settings were not kept, so these may differ from them.

## Caveats

| the caveat | its end |
|---|---|
| The gap of under a second "is missed", a read may take 3.1 s, and large transactions fail with no fault | The first has left the documents: the cause was [a switch](bugs/a-switch-stopped-all-commits.md), and [lost packets](bugs/a-machine-that-lost-packets-stopped-commits.md) gave such gaps too. The second has left the shortfalls, with lead 8. The third is lead 4 |
| A transaction that has only locked rows "has sometimes failed" | **Fixed,** and gone: [fewer checkers freed locks](bugs/fewer-checkers-free-locks.md), [a late holder was too old](bugs/a-late-holder-is-too-old.md), and [very many locks were lost](bugs/many-locks-are-lost-in-a-hand-over.md) |
| A slot is lost when three disks are replaced one at a time | **Fixed,** and gone: [the row log is repaired like rows](bugs/a-slot-is-lost-with-moves-and-repairs.md) |
| A transaction locks no more than 16,384 rows | **Fixed,** and gone: [every row is locked](bugs/rows-beyond-a-limit-are-not-locked.md). Beyond 2,097,152, `FOR UPDATE` fails with 54000. The 16,384 that remains in docs/isolation.md bounds only what is confirmed in the background |
