# The last records of 0.5

**The problem.** Five of the recorder's courses had never run with the clients of 0.5, none had hot and cold machines, and two late reads had not been traced. A model that wrote none of the product's code ran them, and read the last changes to the commit path.
**The result.** No table lost an acknowledged commit, and no answer was wrong. **A crash could take every replication slot,** and pacing held short reads for eight seconds. Both are mended.
**Ten of the thirteen courses that were run on the release missed a time limit.** [The results](../tests/promises/RESULTS.md) have those runs.

## What was found

| class | what happened | how it was found | now |
|---|---|---|---|
| S1 | The three old replicas of a moving range crashed for 6.5 s, and every slot gave 55000 for good. No disk was lost. 0.4.1 does the same | Run 211, in which tiers kept ranges moving all the time | Mended. [Its test](../tests/bugs/feed/a_slot_outlasts_a_crash_of_the_stores_that_its_ranges_are_leaving.py) |
| S5 | A read of 21,000 small rows took up to 8.8 s, with no fault too | Every run from 203 to 213 with the usual clients | Rests for rows now end after a second. [Its test](../tests/bugs/checkouts/a_read_of_some_thousand_rows_is_not_held_back_for_seconds.py) |
| S5 | Tables that went to the hot tier one by one cut storage into 13,000 ranges. `scale` did not end in 180 s, and an emptied store was not healthy for 250 s | Runs 203 and 211 | Tables now move in batches. The test held in its one run on the release, but `scale` under that load has not been tried again. [Its test](../tests/bugs/cluster/tables_that_are_made_one_by_one_soon_reach_the_hot_machines.py) |
| S5 | A `DELETE` of 513,000 rows kept other sessions of its gateway waiting for up to 14 s | Runs 223, 226 and 228, on the release | Open, and it has no test |

### The slot

The joiners logged `no node has this part of the row log` half a second after the old replicas had come back. The first guess was that a store which is still replaying answers that it lacks the log. It does not: it gives no answer until it has got there.

The cause was a rule of placement that is meant for repairs: rows do not wait for a log that only a silent node has. So the joiners counted as safe, and the silent replicas were dropped within a second.
Those restarted from their last flush under the new topology, and never logged those keys again. The recorder's other courses kill a whole range only while nothing moves.

The reproduction needs no tiers. Its first form waited for a copied page, and held once and saw no move twice, since new replicas borrow files. It now waits until a joiner has begun the log, and failed in three of four runs, and in one of one on 0.4.1.

### The late reads

They were the two of [runs 200 and 201](checking-every-new-promise.md#the-runs). The slowest were 8.2, 8.2, 8.3, 8.3 and 8.4 s, and a statement could rest 0.4 ms for each row after its first thousand. For 21,170 rows that is 8.1 s.
A count of 20,000 rows alone did not reproduce it, since that is charged just under the 10 ms from which a statement is long. With 30,000 rows it took 9.7 s.

### The ranges

A table goes to the hot tier ten rounds after it got its rows. So with tables of different ages the edge moved in every round, and each move cut all 256 buckets. On idle cores, 30 tables left 4,224 ranges, which moved at 32 a second.
A deleted range that was measured as a table had been found on real machines just before, and looked like the cause. The test failed in the same way with that mended.

### The large `DELETE`

The larger `pallets` first got as far as its `DELETE` on the release. In three runs the stalls began within 5 s of that statement's start, lasted while it ran, and every late read was at its gateway. In run 223 one of that gateway's four probes was held, and the others went on, which points to one thread.
Three aimed tries on one thread did not show it: beside a writer, then with checkers and journals killed during the commit, and then with inserts as well. Their slowest reads took 0.64, 0.15 and 0.20 s. So the cause is known only by its timing.

## The runs before the release

Each was made once, on eight cores that were kept free of builds from run 205 or so on, with its data in memory. Runs 211 and 212 partly shared them with reproductions. The load is that of the whole machine, of 32 cores, at the run's start and end.

| run | commit | `check …` | seed | faults | operations | load | broken |
|--:|---|---|--:|--:|--:|---|---|
| 203 | a3655d89 | `tiers --seconds 100` | 324357156 | 4 | 255,294 | 80, 54 | B6, D11, D27, D40 (av, aw) |
| 204 | a3655d89 | `blackouts --seconds 90` | 264575284 | 15 | 93,096 | 57, 82 | B6 (av) |
| 205 | a3655d89 | `damage --seconds 130` | 277768128 | 8 | 192,918 | 82, 92 | B6, D417 (av, ax) |
| 206 | a3655d89 | `wide --seconds 100 --slowness 4` | 188792295 | 3 | 96,611 | 92, 81 | B6, D36 (av, ay) |
| 207 | a3655d89 | `zones --seconds 130` | 763081934 | 5 | 196,362 | 81, 68 | B6 (av) |
| 208 | a3655d89 | `copies --seconds 90` | 862161440 | 8 | 135,213 | 68, 50 | B6, D6, D11 (av, az) |
| 209 | 356d5060 | `groups --seconds 120 --slowness 0.2` | 704606110 | 18 | 167,465 | 62, 69 | B6 (av) |
| 210 | 356d5060 | `gaps --seconds 150`, with only faults of checkers | 408224394 | 21 | 227,185 | 68, 82 | B6 (av) |
| 211 | 043c7c69 | `tiers --model --seconds 120` | 51563555 | 6 | 321,266 transactions | 82, 46 | D9, D11, D76 (ba) |
| 212 | 64fa9765 | `copies --only calm --seconds 40` | 748393136 | 1 | 51,358 | 49, 55 | B6, D39 (av, bb) |
| 213 | f8576418 | `tiers --seconds 60`, with kills and pauses of stores and checkers | 941339645 | 6 | 84,892 | 95, 93 | B6 (av) |
| 214 | f8576418 | `--model --slowness 0 --seconds 90`, with only faults of checkers | 341346714 | 14 | 175,942 transactions | 106, 223 | None |
| 215 | f8576418 | `blackouts --model --seconds 80` | 495753014 | 19 | 167,810 transactions | 223, 123 | None |
| 216 | 9d1eb823 | `--seconds 100` | 790609669 | 8 | 98,845 | 108, 160 | None |
| 217 | 9d1eb823 | `copies --seconds 100` | 584171828 | 4 | 72,179 | 160, 178 | B6, D6, D28, D36, D39 (bc) |
| 218 | 9d1eb823 | `links --seconds 60` | 484188192 | 8 | 61,763 | 173, 177 | B6 (bd) |
| 219 | 9d1eb823 | `spares --seconds 60` | 692624868 | 8 | 55,919 | 177, 152 | None |
| 220 | 9d1eb823 | `scale --seconds 60` | 457909745 | 14 | 55,847 | 152, 127 | None |
| 221 | 9d1eb823 | `large --seconds 60` | 81662622 | 1 | 73,587 | 127, 119 | None |
| 222 | 9d1eb823 | `wide --seconds 60 --slowness 4` | 731393042 | 3 | 23,097 | 119, 113 | B6, B10, B12, D28, D40 (be) |

- **av.** Reads that pacing held back, as above.
- **aw.** The ranges, as above. During that `scale`, statements timed out waiting for storage, two locks were lost, and commits stopped for 1.9 s.
- **ax. The recorder was wrong.** It expected no operator for a pass after `force-rejoin`, which deletes the gateway's directory, and after `full-disk`, which runs it from a copy. Both now count as faults that take a directory away, and a second reader has agreed.
  So no course shows what a full disk does to a pass.
- **ay.** Three statements timed out waiting for storage beside a load. That was before builders waited for crowded stores.
- **az.** Commits stopped for 1.4 and 1.6 s beside rows of 40 MB, and for 1.3 s with no fault. That is [a known shortfall](../docs/promises.md#known-shortfalls).
- **ba.** The slot, and the ranges.
- **bb. Not traced.** A parent's `DELETE` got 40001 at its commit, after a child had been inserted beside it. That `DELETE` had taken 0.6 s on saturated cores, so its gateway may have stalled and lost the lock.
- **bc. Not traced.** With the larger `pallets`, beside backups, an import and rows of 40 MB, on saturated cores: two reads took 2.2 and 2.8 s, one gap was 1.3 s, and six statements got a 40001 with no fault.
- **bd. Not traced.** The read of 21,000 rows took 3.3 s, and a short read got its 40001 after 2.9 s, while its own gateway's link was narrowed.
- **be. Not traced.** With the larger `pallets`, the cores were 100% busy, and gaps were 1.2 to 1.9 s with and without faults. Run 226 had 0.3 to 0.8 s in the same phases, until its `DELETE`.

The recorder that is kept outside the repository ran on 356d5060 with seed 7605, for 180 s, at a load of 45 and 62. It dealt seven faults, 295,355 transactions succeeded, and **it found no breach.** The longest read took 1.09 s, and the longest gap was 0.43 s.
No machine was replaced in that run, so the four breaches by its clients without keepalives could not come again.

## What the recorder gained

- **The course `tiers`.** Its own clients empty their tables every eight seconds, since a small table would be hot after ten.
- **A larger `pallets`, from run 213 on.** Loads under 192 MiB are now committed as rows, so its first load and half of the others have 519,000 rows. A short course therefore seldom gets as far as the wide `DELETE`.
- **The counts of fast paths** are kept when a fault ends their process.

`--plant` found 267 of 275 breaches in run 212. Three need a record of `tiers`. Five are gaps, and were planted where that run had a real gap, so their count did not rise. All eight were found in run 213.

## Aimed tries

| guard | runs | result |
|---|---|---|
| [Rewrites and their waiters](../tests/bugs/locks/no_update_is_lost_among_rewrites_and_their_waiters.py) | Three before waiters kept their snapshot behind a copy, and two after, with 22 rewrites and 223 small commits | All held. It does not check that a statement really made a copy |
| [A quota under eight kinds of lock](../tests/bugs/isolation/a_quota_holds_under_every_kind_of_lock_while_checkers_fail.py), and ids after a delta | Three, with 78,000 transactions under kills and pauses | All held. 0.4.1 fails it |
| [Early rows](../tests/bugs/isolation/a_row_that_is_fetched_early_from_a_cold_machine_is_current.py) | One, with 4,809 early rows used and 69 looked up again | It held |
| Tickets through a rolling upgrade, and through repairs, a slot and a standby | One each, on f8576418 | Both held |

## Only read

| change | the likeliest failure | why it does not happen |
|---|---|---|
| A checker's inbox | A release or a check overtakes its lock request | Only renewals and other checkers' messages pass the queue |
| Patience with a silent checker | A dead one stops commits for 1.25 s | It could, and the patience is now half a second. Run 210 had no gap over 0.5 s even before that |
| Permits at a checker that is behind | The only permit is held by a waiter | It ends once the checker has read the request |
| Builders that wait for crowded stores | An attachment is lost | The question changes only when the next one is sent |
| A machine's name from its hypervisor | A clone ends its original's passes | It would, if a hypervisor gave both one UUID. Nothing here could try that |

## A second reading of the benchmark

**Steering hides no latency and no error of a fan whom it keeps.** A fan's part is fixed by the share at his intended arrival, and his time runs from then. But it can lower the load unseen: a part takes three shares at most, and parts may disagree about the weights.
`offered_per_s` stays the nominal rate, and a round passes by its p99 alone. So only `commits_per_s` and `reads_per_s` say what was served. It is also an ideal balancer, which moves fans within 250 ms and with no new connection.

**The audit's verdict is as strict as before.** Its number of orders now counts the entries of the index by account, and is compared with nothing. So it does not show that the table has that many rows.

| changed test | verdict |
|---|---|
| The margins of lateness in `admission/traffic.rs` | As strict for a crowd, or stricter. For a few clients it allows 20 ms in place of 5, as the new rule does |
| `a_load_through_files_stops_no_other_statement.py` | It no longer makes files. A new test of 700,000 rows does, and asserts that |
| The check of 0.5's recorded backup | It gives up the printed form of a check, which a restore is documented to rebind |
