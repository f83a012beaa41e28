# Earlier checks

What the recorders, the simulator and the fuzzers found, newest first.

## The promises

### Release 0.4

This is the check after the last fix, on b42cfd46 as `make build` builds it. **Every promise held in every run of the recorder. Five seeds of the simulator failed.** [The verdicts](the-last-check-of-0.4.1.md) are in the manual.

Each course ran once, with its data in memory. Up to three ran side by side, each on eight cores of its own, which its load kept 89 to 98% busy. The simulator had the other cores.
One more thread of tests shared the courses' cores as they began. All seeds are fresh but that of run 190, which had failed on the builds before.

| run | `check …` | seed | faults | operations | longest gap, s | longest read, s |
|--:|---|--:|--:|--:|--:|--:|
| 180 | `--seconds 700` | 414437037 | 72 | 675,668 | under 0.5 | 2.06 |
| 181 | `gaps --seconds 330` | 107708245 | 46 | 400,360 | 0.89 | 1.98 |
| 182 | `outages --seconds 240` | 369710685 | 6 | 279,470 | under 0.5 | 0.61 |
| 183 | `scale --seconds 150` | 614137012 | 37 | 204,704 | under 0.5 | under 0.5 |
| 184 | `large --seconds 150` | 34563367 | 0 | 193,933 | under 0.5 | 0.63 |
| 185 | `wide --seconds 150 --slowness 4` | 433134821 | 3 | 85,946 | 0.56 | 1.00 |
| 186 | `copies --seconds 240` | 697326597 | 23 | 129,716 | 0.99 | 2.02 |
| 187 | `damage --seconds 240` | 180971703 | 19 | 348,202 | under 0.5 | 1.96 |
| 188 | `zones --seconds 330` | 598751040 | 9 | 489,522 | under 0.5 | 2.05 |
| 189 | `--seconds 120 --storage-memory 32` | 790031602 | 18 | 186,245 | 0.55 | 1.97 |
| 190 | `copies --seconds 200` | 165815660 | 21 | 372,427 | 0.67 | 2.02 |
| 191 | `spares --seconds 120` | 161619533 | 18 | 180,638 | under 0.5 | 2.00 |

Two passes were narrow. In run 186 a gap took 0.99 s of its second. In run 190 a `scale` within a flurry of faults took 184 s in all, and the command is allowed 180.
No run exercised D41. None had regions, over three gateways, TLS, a standby or a real disk.

**The simulator** ran 20,000 storms from seed 43,000,000, in about an hour of processor time, and 24 seeds of each of its 19 other scenarios from 44,000,000. Three storms fail. The hunt for a mutant also found two among the first 250 seeds of `loads`. **None is mended, and none has a marked test.** `simulator SEED -v -s SCENARIO` replays each.

| seed | what happens | likely cause, by reading |
|--:|---|---|
| 43005202 | A machine is destroyed with sequencer replica n2, which is not replaced in the next 30 s. Commits go on | 100 ms later, placement replaces n1, whose disk had stalled. With n2 dead that change never counts as settled, and no other seems to begin until it does |
| 43008241, 43017991 | All three stores lose power, and one its disk. Thirty seconds later none is ready. The one that reports is about ten seconds behind the stream, and answers reads by looking ahead | These seeds have the new slow flushes, and write buffers of 2 KB. The stores apply more slowly than the clients write. Writers are slowed by what a store has foreseen, which may run 16 MiB ahead of what it has applied |
| `loads` 238 and 243 | The clients of two or three gateways do not finish in time | Not traced. Both have slow flushes, and buffers of 8 KB or less. In the first, a gateway has waited 19 s in all for its commits' receipts |

[The mutants](all-mutants-in-one-build.md#release-04) have a page of their own.

### The last fixes of 0.4

No run of the recorder lost a commit or gave a wrong answer. **Runs 172, 173 and 175 failed,** by delays and needless 40001s. Each had its data in memory, and eight cores but for run 175. The machine's other cores were building.

| run | commit | `check …` | seed | faults | operations | broken |
|--:|---|---|--:|--:|--:|---|
| 170 | f78fcee7 | `wide --seconds 150 --slowness 4` | 647523436 | 3 | 83,310 | None. The longest gap was 0.94 s, and 1.01 s with no fault |
| 171 | f78fcee7 | `large --seconds 150` | 280594794 | 0 | 166,335 | None |
| 172 | f78fcee7 | `outages --seconds 240` | 888953919 | 6 | 232,381 | B6 twice |
| 173 | f78fcee7 | `gaps --seconds 330` | 744742715 | 46 | 291,043 | D7 once |
| 174 | f78fcee7 | `--seconds 700` | | | | Called off before it began |
| 175 | f78fcee7 | `--only calm,freeze:storage --seconds 60 --storage-memory 32 --slowness 2`, on three shared cores | 47934453 | 3 | 29,026 | B6, D6, D9, D28, D36, D37, D39, D40, D59, D62 |
| 176 | 837b046e | `damage --seconds 100` | 171041013 | 9 | 126,757 | None |
| 177 | 837b046e | `scale --seconds 150` | 330157759 | 33 | 119,280 | None |
| 178 | 837b046e | `--seconds 200 --storage-memory 32` | 89678682 | 18 | 161,168 | None |
| 179 | fb4e1496 | `--seconds 400` | 63796278 | 27 | 363,808 | None |

- **Run 172.** Two reads of six tables took 3.3 s, at snapshots of 46 and 51 s, while ranges were copied and a second machine was off. The likely cause is a scan that went one bucket at a time beside late traffic, which is mended.
- **Run 173.** One gateway's two probes took 1.29 s to commit, from a second after an isolated machine had come back. Its other commits fell to a quarter, and the next gateway's did not.
  The likely cause is the queue for the catalog, which add3066a mends. Neither cause was proved from these records.
- **Run 175** was overloaded before its first fault. It was a try at the bug below, and did not show it.
- More failed runs of those builds are with their fixes: [three of `copies`](reads-beside-copies.md#runs), and [those between regions](losing-a-region.md#the-whole-course-at-70-ms). On 9897f7fe, 2,000 storms from 42,000,000 passed.
- **Runs 176 and 177** repeat the seeds of two failures after their fixes: [a row that was missed between partitions](bugs/a-move-between-partitions-outlived-its-undo.md), and [a pipeline that a new checker failed](bugs/a-new-checker-failed-a-lone-pipeline.md).

**The recorder and the simulator both missed a bug that damaged data.** Up to 3e50cf8d, a store could [add part of an epoch's deltas twice](bugs/a-delta-was-applied-twice.md), so replicas differed. `ledgerline faults` found it beside a sale, with stores of 32 MB.
It takes a full write buffer behind a running flush. The recorder's stores had 256 MB, and the simulator's flushes ended at once. Now the first has `--storage-memory`, and the second has slow flushes.
They also missed the wrong answers that tests of pairs of features found beside the missed row, with partitions, policies and barrier views. No client of theirs sends those statements.

### After partitions, row security and the batches

[The second recorder](../tests/promises) ran on eight busy cores, with every node as a process of its own: 10 runs, with 248 faults and 2,318,899 operations.
**No acknowledged commit was lost, but one answer was wrong. Four more runs failed,** by delays, needless 40001s and imports that did not finish.

| course | commit | verdict |
|---|---|---|
| Damaged disks and slow machines | 4d5a1ab1 | **Broke D171 once, by a wrong answer.** At PostgreSQL's `READ COMMITTED`, an `UPDATE` missed a row that a rival was moving to another partition. That also counts against D2, D3, D105 and D124 |
| The default one for 400 s, and spares of the sequencer | 4d5a1ab1 | **Held.** The longest gap was 0.59 s, and the longest read 2.14 s |
| The default one for 700 s, faults of switches and gateways, and long outages | 8710be1a | **Held.** The longest gap was 0.68 s, and the longest read 2.09 s |
| Each zone is lost for a minute | 8710be1a | **Broke D9.** An `ALTER TABLE` at a gateway that was cut off had no answer after 40 s. The longest gap was 0.65 s |
| Checkers are added and removed | 8710be1a | **Broke D11.** One lone pipeline got 40001, in 33 changes |
| 48 journals and 300 subscribers | 8710be1a | **Broke B10, B12, D35, D36 and D39.** Two gaps were 1.01 and 1.31 s, and four statements timed out as the load began |
| Faults beside backups, imports and loads | 8710be1a | **Broke B6, D6, D27, D36, D39, D52 and D78.** Reads took up to 8.2 s, which breaks promise 3, and a gap 4.2 s. Two imports did not finish in time |

[The results](the-recorders-first-runs.md) have each breach, four more runs on three cores, of which one failed, and the courses that were not run.

### After the first redesigns of 0.4

[The second recorder](../tests/promises) ran against 681fe0ad, 069d2e43 and b5ae17f0, on one machine and with every node as a process of its own: 6 runs, with 172 faults and 1,395,565 operations.
**No acknowledged commit was lost, and no row was wrong. Three runs failed:** one by a wrong refusal, and two by delays on saturated processors.

| course | verdict |
|---|---|
| The default one, on b5ae17f0 | **Broke B8 once.** At PostgreSQL's `READ COMMITTED`, a cascading `DELETE` at a gateway that kept pausing was refused with 23503. All else held |
| On 681fe0ad, the default one, and two with gateways paused or cut off during a `REVOKE` | **Held.** The longest gap was 0.70 s, and the longest read 2.20 s |
| Faults beside backups, imports and loads | **Broke B6, D6 and D9.** A replaced machine's storage did not catch up while the load lasted. Reads took up to 10.5 s, and a gap 1.43 s |
| 18 gateways on eight cores | **Broke B6, D6, D9, D11, D27, D36 and D40,** each by a delay or a 40001. It was overloaded before the first fault |

[The results](the-recorders-first-runs.md) name the courses that were not run, and wrong answers of those commits that the recorder missed.

### After the fixes of release 0.3

Several of the reproductions below have since been mended. [The known issues](../README.md#known-issues) are those that remain.

[The second recorder](../tests/promises) ran against fd00f39a: 6 runs, with 189 faults and 2,417,427 operations.
**No acknowledged commit was lost, and no answer was wrong. One run failed,** since a `CREATE INDEX` had no answer after 40 s. The longest gap in commits was 0.69 s.
The longest read took 2.02 s, of which the rule allows 0.5 s for the journey.
The ids are those of [the full list of promises](../tests/promises/PROMISES.md), and [every run is recorded](the-recorders-first-runs.md).

Three fixes of loads and scans followed. So the default scenario was run once more, on d2cb5c53, with 57 faults and 963,428 operations, and **every promise that it exercised held.**
Its longest gap was 0.63 s, and its longest read 2.03 s. It did not exercise B10, B12 or B14, whose verdicts are of fd00f39a alone.

A promise counts as broken if a reproduction breaks it, although it held in the records. Those reproductions are [the known issues](../README.md#known-issues).

| promise | verdict on fd00f39a and d2cb5c53 |
|---|---|
| B3 to B5, B7 to B12, B14, D1, D4 to D7, D10 to D12, D20 to D26, D28 to D34, D37, D38, D40, D42, D51 to D56, D58, D59, D62, D75, D76, D82, D90 to D92, D94 to D96, D98, D99, D114, D120 | **Held** in every record that exercised them |
| B2, D2, D3, D124, commits survive | B2, D2 and D3 held in the records. **Broken** if [a machine is put back with its memory](../tests/bugs/cluster/three_faults_that_leave_no_witness_lose_no_commit.py) while a second is out of touch, and a third dies |
| D116, D127, a statement that has waited keeps to its rows | **Held** in the records |
| B6, a read ends within 2 s | Held in the records. **Broken** by [one scan of a few long rows](../tests/bugs/outcomes/one_scan_of_a_few_long_rows_ends_within_two_seconds.py), which has 2 s for each exchange |
| D8, a machine that loses packets is gone around | Held in the records, for seven such faults. **Broken** now and then [if that is the leaders' machine](../tests/bugs/cluster/commits_go_around_a_leaders_machine_that_loses_packets.py): one round in 494 had a gap of 1.06 s |
| D9, nothing hangs | **Broken in one record,** at 48 journals and 300 subscribers. [While commits are slow](../tests/bugs/schema/a_small_table_is_rewritten_soon_beside_writers_while_commits_are_slow.py), building on a small table beside its writers can take over 40 s |
| D27, only a fault takes a lock | Held in the records. **Broken** by [a lock that is taken after `scale` in a very busy table](../tests/bugs/locks/a_late_lock_outlasts_a_change_of_checkers_in_a_very_busy_table.py) |
| D35, large transactions commit | Held in the records. **Broken** by three kinds of load of very many rows: [one that begins with wide rows](../tests/bugs/schema/a_load_of_very_many_rows_that_begins_with_wide_ones_commits_beside_a_writer.py), [one into a published table that has rows](../tests/bugs/schema/a_load_into_a_published_table_with_rows_fits_in_memory.py), and [two in one transaction](../tests/bugs/schema/a_narrow_load_leaves_room_for_another_published_table.py) |
| D36, no needless retry | Held in the records. **Broken** by a read straight after the commit of [a long row](../tests/bugs/limits/a_read_of_a_new_long_row_needs_no_retry.py) or of [millions of narrow ones](../tests/bugs/limits/a_read_after_a_load_of_narrow_rows_needs_no_retry.py). A long row over a slow link may also get 40001 if that [drops packets](../tests/bugs/outcomes/a_read_of_a_long_row_outlasts_a_full_link_that_drops_packets.py) or [is reset twice](../tests/bugs/outcomes/a_read_of_a_long_row_outlasts_two_lost_connections.py) |
| D39, PostgreSQL's READ COMMITTED | Held in the records. **Broken** by a needless 40001 after 128 waits, for [a loop](../tests/bugs/locks/a_loop_that_waits_for_many_rows_and_takes_their_advisory_locks_succeeds.py) or [a statement](../tests/bugs/locks/a_statement_with_an_advisory_lock_for_each_row_succeeds_beside_a_stream_of_new_rows.py) that takes an advisory lock for each row |
| D41, D130, a load outlasts a process | Not exercised. **Broken** at PostgreSQL's READ COMMITTED by [a load after `TRUNCATE`](../tests/bugs/schema/a_load_after_a_truncate_outlasts_another_machine.py), if a checker and another gateway die together |
| D50, D97, D134, PostgreSQL's answer or a refusal | D50 held in the records. **Broken** by sixteen reproductions: rare statements that are run, rejected or locked otherwise than there, and [a few rare values](../tests/stories/expressions/rejected_statements.story) with another type or length. A view with a query that PostgreSQL rejects does not restore there |
| D60, a gateway keeps to its memory | Not exercised. **Broken** by [locking or changing thousands of wide rows by key](../tests/bugs/limits/locking_thousands_of_wide_rows_by_key_stays_within_the_gateways_memory.py), by [reading them beside a range](../tests/bugs/limits/keys_beside_a_range_stay_within_the_gateways_memory.py) and by [reading hundreds of very long rows](../tests/bugs/limits/a_first_piece_of_very_long_rows_stays_within_the_gateways_memory.py), which can take it far past its limit |
| D93, a replaced machine does no harm | Held in the records. **Broken** [without IPv6](../tests/bugs/cluster/one_of_two_machines_at_one_address_stops_without_ipv6.py), by two machines without a log that answer for one address |
| D115, a row is locked when it is fetched | Held in the records. **Broken** by [a cursor with a volatile query](../tests/bugs/locks/a_volatile_cursor_and_nextval_lock_as_in_postgresql.py) |
| D70 to D72, D77, D78, D109 | **No verdict,** since no run had backups, exports or imports. They last held on 4f9b8974 |
| D17, D88, D105 | **No verdict,** since no run had damaged disks, maintenance or `force-rejoin`. They last held on 4f9b8974, and so did D124, for ten machines that were put back while their peers were well |
| B1, B13, B15, D13 to D16, D18, D57, D61, D73, D74, D80, D81, D83 to D87, D89, D100 to D104, D106 to D108, D110 to D113, D117 to D119, D121 to D123, D125, D126, D128, D129, D131 to D133 | **No verdict of their own** from this recorder, on any commit. No open reproduction breaks them. The list names what checks each |

**Not checked on these commits:** backups, exports, imports and bulk loads under faults, damaged disks, adya, separate machines, real losses of power, clock jumps, and TLS under faults.
The code of loads and of replication has changed since the recorder last ran the first four. The recorder is not aimed at most of the latest fixes, which have tests of their own.

**Three runs failed shortly before, on 4f9b8974, beside rows of 40 MB.** On saturated processors, committing such a row and reading it back stopped everybody for up to 3 s.
Together those runs broke B6, D6, D9, D11, D27, D28, D35, D36, D39, D40, D92 and D114, each by a delay or a 40001. [That is not mended](bugs/a-read-of-a-new-long-row-timed-out.md), and the records above had no row of over 1 MB.

One failed on 8e3e0cce too. It had 48 journals and 300 subscribers on four saturated cores, where the recorder needs eight, and broke B10, B12, D9 and D28.
Commits stopped for up to 1.87 s, and four statements had no answer after 40 s. The same seed held on eight cores, with a later build. Starvation is likely, but not proved.

The records of earlier commits had two wrong answers. Both are fixed:

- On 18dfe327, a locking cursor that had lost its locks [showed half of a payment](bugs/a-cursor-showed-half-of-a-transfer.md).
- On 782cca0b, a locking query that had waited [gave its rows in another order](bugs/a-waiting-statement-saw-its-rivals-other-rows.md) than PostgreSQL's.

### Release 0.3

An independent check judged `47ce4ed`, of release 0.3, on one machine with a load average of 55 to 270. **No answer was wrong, and no commit was lost.
One read took 3.05 s**, which failed its run.

| record | faults | operations |
|---|--:|--:|
| Two runs of `ledgerline faults` in five network namespaces, with the stock drivers. One had a continuous backup, and the on-sale at 200 commits a second | 215 | 396,095 |
| A second recorder and checker, through asyncpg, beside those runs | the same | 226,773 |
| That recorder and a third in four runs, killing or freezing gateways, journals' leaders, checkers and other roles within milliseconds of a lock holder's commit, while checkers or storage were rescaled 328 times | 1,127 | 1,084,720 |

The other recorders share no code with the first, and are not in this repository. The second hands a few rows from holder to waiter across three gateways, reads
cached tables straight after another gateway's commit, and replaces tables. The third holds row and advisory locks, rewrites a table beside its writers, commits 290 MB
in 29 statements, and sends 48 clients after one row. One run had TLS and passwords (457 faults), and one was at PostgreSQL's `READ COMMITTED`. The third's checker found each of ten breaches that were planted in its records.

| promise | verdict |
|---|---|
| 1, durable | Held. All 139,092 commits that the on-sale was told of were found |
| 2, whole and with no lost update | Held in every record |
| 3, fresh | Held in every record |
| 3, or failed within 2 s | **Missed once.** A read through an index gave the right answer after 3.05 s, two seconds after a router was killed, at a load average of about 180. Starvation is likely, but not proved |
| 4, one order | Held in every record, and `verify` agreed after each run |
| 5, never half applied | Held in every record |
| Locks have one holder, and a free one is granted | Held for 14,597 holders that committed, and 11,194 tries of a free advisory lock |
| Rewrites, large transactions, and copies as sorted files | Held. 23 of 64 rewrites were acknowledged. Only 3 of 20 large transactions committed: twelve got "snapshot too old". With no faults, 6 of 9 did, and one was rolled back on purpose |
| A slot outlasts nodes that seem dead | Held. Three of six storage nodes were paused until their ranges had moved, and all 845 transactions were then sent, once and in order |
| Empty and old disks, and the other rows above | Held. 12 backups were restored and checked, and so were 154,473 published transactions |
| A transaction that has only locked rows survives a change of checkers | **Not shown.** With `scale` and no fault, on the overloaded machine, 17 of 288 got 40001 |
| A gap of less than a second | **Not shown.** The machine was overloaded |

Earlier commits of the same day (`7199b39`, `0394b26` and `9a957bf`) met 407 faults, at load averages of 160 to 470. `pg_try_advisory_lock` refused a free lock in up to a third of its calls, which `111f91d` mended.
**Three of their runs broke `ReadLimit`**, with eight reads in all. Those that were examined took 2.6 to 3.1 s. None of these runs was repeated.

**Not checked on this commit:** adya, separate machines, real losses of power, clock jumps, TLS under partitions or lost disks, and `import`, `export` and temporary tables under faults.
Release 0.2 (`0a64f55`) passed 677 faults, adya, and 17 faults on separate machines with nine real losses of power. Its worst gap at half of capacity was 370 ms.

## Seeds and mutants

On 0a64f55, 100,000 fresh seeds passed, from 13,000,000, and so did [677 faults](#release-03) on one machine. On 7614e4e, just before,
100,000 passed from 12,000,000, but the faults found bugs in `scale`, which are fixed.

Release 0.3 has not had such a run on one commit. Of 70,000 fresh seeds on its last commits, 16 failed, all for want of progress or of time and none with a wrong answer.
[The causes](a-laggard-that-never-caught-up.md) are mended. Over 16,000 passed before the last of those fixes, and after the others.
**On `2ad25aa`, two of 9,000 fresh storms fail.** In 1543585570 a copy that was called safe is not found on its disk. Placement had taken that range from the node 150 ms earlier, so the check is probably at fault.
In 1543589702 a lost machine's nodes are never removed. Bugs of both kinds have since been [mended](bugs).

On 79ec866, with most of the fixes since 0.3, 12,000 fresh storms passed.
Of 5,000 fresh storms with switches, just before ef224de3, one failed, and [its bug is fixed](bugs/two-empty-voters-wait-for-each-other.md).

We aim for 50,000 storms and 10,000 each of `loads` and `migrations` without a failure. The storms have reached that, and the other two have not.

| commit | `storm` | `loads` and `migrations`, each |
|---|---|---|
| just before dda157ee, with the same roles | 9,000 passed, from 61,000,000 | |
| dda157ee | Of 7,000 from 62,000,000, one failed for want of progress. [Its bug is fixed](bugs/a-lost-snapshot-was-asked-for-again-and-again.md) | 700 passed, from 3,600,000,000 |
| 19909059 with that fix | 7,000 passed, from 63,000,000 | 150 passed, from 3,700,000,000 |
| d7c49732 | Of 50,000 from 64,000,000, one failed for want of progress. [Its bug is fixed](bugs/a-reader-asked-only-dead-nodes.md) | |
| eaac8eb4 | 50,000 passed, from 81,000,000 | 2,500 `migrations` passed, from 82,000,000, and 300 `loads`, from 83,000,000. A sweep of `loads` from 81,000,000 was stopped on an overloaded machine, where three seeds had outrun the limit of 300 s. Each passes alone, in 20 to 33 s of processor time |
| 8e3e0cce | | 2,900 `loads` passed, from 84,000,000 |
| 95d1de0c | 50,000 passed, from 91,000,000 | |
| 4f9b8974 | | 1,000 passed, from 101,000,000 and 102,000,000 |
| d2cb5c53 | 50,000 passed, from 141,000,000 | |

On 4f9b8974 all 243 mutants were run, each for up to 1,500 seeds where `make mutants` allows 50,000. The simulator caught 236. **These seven survived,** so it is not shown to guard their rules:

- journals are trimmed past what only one replica has made durable
- a copied file outlives a crash that its bookkeeping did not
- a refresh passes changes of schema that the gateway has not heard of
- a storage node that seems dead is removed while a slot needs its row log
- a lock that was lost and taken again counts as held
- a transaction that has only locked does not ask whether it still holds its locks
- a batch has the same index entry twice

On separate machines 17 faults passed on 0a64f55, and 37 on 8055956. A smaller run of that older commit failed the limit on
reads once, as a gateway lost its power. We have since reproduced that, and [the test's client was at fault](the-fault-test.md#the-read-that-outlived-its-gateway).

## Fuzzers and slow reproductions

On 60753cf3 three fuzzers ran for 20 minutes each, and found nothing:

| fuzzer | what it did |
|---|---|
| `scripts/fuzz-outcomes` | 1,166,878 steps of pipelines, and 2,325,766 numbers across 3,196 settings of a sequence |
| `scripts/fuzz-stored-sql --seed 270102` | 381 rounds |
| `tests/bugs/_lib/_integrity_fuzzer.py --seed 270100 --stalls` | 15,911 commits and 698 migrations, with paused gateways and replaced checkers |

`scripts/fuzz-outcomes` does find the bugs that it was written for. At two gateways of 95cb781, 45 seconds gave these:

| fault | how often |
|---|---|
| An acknowledged write is missing | 76 of 33,504 steps |
| A write is there, and was not acknowledged | 284. In a second run, 67 such writes were of a lone `INSERT … RETURNING` that was reported as cancelled |
| Updates are lost | in all four wallets |
| A number comes twice | 1,957 of 240,263 |
| A number is from before a `setval` or a `RESTART` that had returned, or from none that counted | 62,802 |

On 95cb781, `scripts/fuzz-stored-sql --seed 270102` differed from PostgreSQL in 132 of 133 rounds.

The integrity fuzzer does find the bugs that it was written for. On 95cb781, with the same seed and `--keep-going`, 15 rounds failed in ten minutes.
Four more runs began at seeds whose round only adds a foreign key, since orphans had not shown by then.

| bug of 95cb781 | what the audit found | seeds |
|---|---|---|
| A migration that copies a table loses a concurrent write | Deleted orders were in the copy | 270156 |
| A batch of a rewrite or an index build commits deleted rows | Deleted orders came back, or an index had entries for no row | 270138, 270117 |
| A foreign key commits over an orphan | About 800 orphans under a valid key | 270150, 270165, 270192, 270201 |
| A foreign key that fails to be added has already cascaded | Acknowledged orders were gone | 270108 |

[Ten transactions of 290 MB](../tests/bugs/schema/ten_large_transactions_commit_while_checkers_are_killed_and_scaled.py) each meet kills of checkers and a `scale`.
All ten committed on 60753cf3, and again just after 47efdbda, in 10 to 27 s each.

All 196 slow reproductions of 95d1de0c held, or showed the bug that they are marked for. Two of them could fail by chance: `a_read_of_long_rows_outlasts_a_slow_link`, through [a bug that has since been mended](bugs/every-replica-sent-each-long-row.md),
and `commits_go_around_a_leaders_machine_that_loses_packets`, whose bug does not show in every run.
On 37e087bd the fuzzers of outcomes and of stored SQL found nothing in nine minutes each, and the seven applications passed, with their dumps. On 60753cf3, with its cores shared by fuzzers and builds, pretix had failed two carts in a retry of its own, which follows three seconds of waiting for a lock.

Of the 223 slow reproductions of fd00f39a, on eight cores of a busy machine, 220 held or showed the bug that they are marked for. **Three did neither,** and were not run again:

- `no_single_fault_gives_a_gap_of_a_second` could not tell. It saw a gap of 1.27 s while the leaders' machine was frozen, and found its own machine starved.
- `commits_go_around_a_leaders_machine_that_loses_packets` and `a_read_of_a_new_long_row_needs_no_retry` held, though they are marked. Their bugs depend on chance or on the machine's speed, and no fix was aimed at them.

On d2cb5c53 the seven applications passed again, with their dumps. The fuzzers' long runs were not repeated there.

Three randomised reproductions compare the copies of the data with a real PostgreSQL. `SEED` chooses a run, and `ROUNDS` or `TURNS` its length.

| in `tests/bugs` | what it does | last runs, none of which failed |
|---|---|---|
| `import/an_import_under_faults_ends_equal_or_refuses` | Imports a source that is being written and altered, while importers and processes are killed | On f785ab8, seed 4: 35 imports in 271 s. Shortly before, seeds 2 and 3: 60 in 451 s. All were cut over with equal sides |
| `feed/subscribers_end_equal_to_those_of_postgresql` | The same writes, loads and rewrites on both, with stock subscribers for all 15 sets of `publish` options, while storage is resized and processes are killed | On f785ab8, seed 104: 2,000 transactions and 11 resizings in 291 s. Shortly before, seeds 101 to 103: 3,000 and 37 in 366 s |
| `feed/random_migrations_are_sent_as_postgresql_sends_them` | Mixes writes with changes of tables and publications, and compares the two streams | Just before f785ab8, seeds 1 to 12: 7,200 transactions. Earlier runs [found two faults](bugs/a-change-was-sent-although-it-was-left-out.md) |

## SQL beside PostgreSQL

At `1c7e6c0`, `scripts/compare-with-postgres` found no wrong answer
and no refusal in 108,600 statements, and `scripts/sqlsmith` no crash in 50,000. The first writes only what we mean to
support. Of the statements in PostgreSQL's own regression scripts, which try everything, [78% get the same answer and 20% are refused](the-rest-of-the-regression-scripts.md).
