# The recorder's first runs

Every run of `tests/promises/check` up to 169 is here, the failed ones too. [Those up to 191](earlier-checks.md#release-04) ended with release 0.4, and [those from 192 on](checking-every-new-promise.md#the-runs) led to 0.5.

# After the rings, the batches, partitions and row security

No acknowledged commit was lost. **Run 169 failed by a wrong answer.** **Runs 159 to 162 failed,** by delays, needless 40001s and two imports that did not finish.
Each was made once, with its data in memory, on cores that were 95 to 100% busy at the median. They had eight unless their row says three. Those were not idle: the repository's builds and tests shared them at times.

But for runs 157, 160 and 165, the recorder also has the subject `settlements`, and `venues` at both levels and as an ordinary role. So its load is a little heavier than before. Their nine planted breaches were found in the record of run 166.

| run | commit | `check …` | seed | faults | operations | load | broken |
|--:|---|---|--:|--:|--:|---|---|
| 157 | 8710be1a | `--seconds 700` | 909517310 | 80 | 464,473 | 52, 36 | None. The longest gap was 0.68 s, and the longest read 2.09 s |
| 158 | 8710be1a | `--seconds 180 --only switch,leader-switch,checker-switch,journal-switch,gateway` | 878180820 | 32 | 159,732 | 36, 49 | None. No gap passed 0.5 s |
| 159 | 8710be1a | `zones --seconds 330` | 688095370 | 8 | 367,536 | 49, 26 | D9 twice (ak). The longest gap was 0.65 s |
| 160 | 8710be1a | `copies --seconds 200` | 165815660 | 18 | 103,064 | 26, 45 | B6, D6, D27, D36, D39, D52, D78 (al) |
| 161 | 8710be1a | `scale --seconds 150` | 330157759 | 33 | 116,735 | 45, 67 | D11 once (am) |
| 162 | 8710be1a | `wide --seconds 150 --slowness 4` | 647523436 | 3 | 97,216 | 67, 83 | B10, B12, D35, D36, D39 (an) |
| 163 | 8710be1a | `outages --seconds 240` | 553843745 | 6 | 295,586 | 83, 54 | None. No gap passed 0.5 s, and the longest read took 1.98 s |
| 164 | 4d5a1ab1 | `--seconds 400` | 803430722 | 40 | 421,632 | 54, 24 | None. The longest gap was 0.59 s, and the longest read 2.04 s |
| 165 | 8710be1a | `--only calm --seconds 80 --round-trip 70 --machines 6`, with only `sequences`, on three cores | 338475867 | 0 | 6,074 | 400, 189 | None, but a statement took 39 s (ao) |
| 166 | 8710be1a | `--only gateway,checker,switch --seconds 50`, with only transfers, `venues` and `settlements`, on three cores | 343578936 | 11 | 23,191 | 145, 128 | None |
| 167 | 8710be1a | `spares --seconds 100 --slowness 3`, with only transfers and fresh reads, on three cores | 721212312 | 14 | 38,067 | 41, 67 | None. A spare relieved a follower six times |
| 168 | 4d5a1ab1 | `spares --seconds 120` | 50158780 | 19 | 152,935 | 25, 47 | None. A spare relieved a follower seven times, and no gap passed 0.5 s |
| 169 | 4d5a1ab1 | `damage --seconds 100` | 171041013 | 9 | 139,990 | 47, 34 | D171, and through it D2, D3, D105 and D124 (ap) |

- **ak. One is open.** A rewrite of a table had no answer after 40 s, at a gateway whose zone was cut off. The other was the recorder's mistake, since mended: its own client held the row for 61 s.
- **al. Open, and not traced.** Four reads of six tables took 4.1 to 8.2 s, and three short reads got their 40001 only after 2.5 to 3.0 s. Three gaps were 1.08, 1.56 and 4.17 s, and one with no fault 1.39 s.
  Ten seconds after a freeze, that machine's gateway gave five statements a 40001 at once. Those that name a cause had waited 2 s for the catalog.
  Two of three imports were still copying after five tries to cut over, **which no earlier run with this seed shows.** A row of 40 MB took up to 54 s to write. The replaced machine now catches up (ae), within a fault of 69 s.
- **am. New, and open.** In a change of checkers, a lone pipeline of two updates got 40001, "snapshot too old", after 2.1 s.
  By reading, `session/replay.rs` runs a pipeline again only after a conflict, which this is not. A simple query would have been run again. No lock was lost, as one was in (aj).
- **an. Not traced, and worse than run 156,** which held. Commits stopped for 1.01 and 1.31 s while journals paused, and for 0.84 s with no fault. Four statements timed out in the load's first three seconds.
  Whether the product, the heavier recorder or the busy machine made the difference is not known.
- **ao. Open.** This is [what held up `nextval`](when-the-redesigns-met.md#the-calls-of-nextval-at-70-ms) in run 150d, as far as one can tell without that record.
- **ap. New, open, and a wrong answer.** At PostgreSQL's READ COMMITTED, an `UPDATE` of one row of a partitioned table reported 0 rows, and its transaction committed. It should have followed the row, or got 40001.
  A rival had moved that row to another partition, and sent its `COMMIT` 41 ms before this transaction began. That was answered 65 ms after. The checkers' machine was stuttering. It is not traced.
  The other four ids count only because the judge lays a wrong final table at every hard fault. That table lacks just this move.
  Two aimed tries did not show it again: three sessions at one gateway that moved one row for 10 s, and `--only calm,stutter:checker-machine --seconds 35 --slowness 0.1` with only two tours (seed 998934109, 28,483 operations).
  [A reproduction](../tests/bugs/locks/an_update_finds_a_row_that_rivals_move_between_partitions.py) with short pauses shows it in 5 of 523 updates.

[A run on three overloaded cores](the-cost-of-width.md), with seed 124389845, **broke B6, D6, D9 and D39.** Its 18 statements with no answer all use arrays. The two that are timed never got past being prepared,
when asyncpg looks up the array's type with a recursive query. That takes 0.11 to 0.17 s on both 8d6fb8a7 and 8710be1a. Why it then took 40 s is not traced.

In run 164, one write reported its count after a `REVOKE`, at a gateway that a fault had hit. It did not commit, so it is within the caveat of D82.

**The simulator** passed 2,916 fresh seeds on 8710be1a, from 31,400,000 on: 1,200 storms, and 36 to 240 of each of 15 other scenarios. **On 4d5a1ab1 it never ended** for `storm`, `on-sale` or `venues`, from seed 31,500,000.
Its engine in memory deadlocked, which 50539392 mends. With that, the same 210 seeds pass. Neither that commit nor 68a2ccde was in any course.

**Not run:** `gaps` and `large`, a whole course between regions, and any with over eight gateways. [The journal](when-the-redesigns-met.md#a-second-reading-from-8d6fb8a7-to-ebdf5501) has a second reading of the changed tests.

# Tracing `copies` and `zones`

No acknowledged commit was lost, and no answer was wrong in the three runs that were judged. **All four failed.** Each had eight cores and its data in memory. The mended builds were only lightly optimized.

| run | build | `check …` | seed | operations | broken |
|--:|---|---|--:|--:|---|
| 150a | b5ae17f0 | `copies --seconds 60` | 165815660 | 55,173 | B6 eight times, D6 (1.04 and 1.97 s), D8 (1.03 s) |
| 150b | with outlines | the same | 165815660 | 52,121 | B6 seven times, D6 (1.02 and 2.31 s) |
| 150c | b5ae17f0 | `zones --only lose --seconds 10 --round-trip 70` | 896544248 | | Stopped at its last restart, and not judged. Commits took up to 11 s |
| 150d | as ba96d708 | the same | 896544248 | 36,229 | D9 five times. The longest gap was 1.32 s |

The store that did not catch up (ae) was [waiting for the row log](bugs/the-row-log-of-a-long-row-was-never-copied.md), which is mended. On full processors it still took 70 s in run 150b.
Most breaches of B6 are `linger`'s read of six tables, and not the backups' audit as (af) says. It reads over 20,000 rows, so the documents allow it 2 s for each exchange, and the judge does not.
Its scans no longer queue behind copies, but **`copies` has not run since**. The two gaps of run 150b are not traced. [The journal](losing-a-region.md#regions-as-zones) has the runs of `zones`.

# The other courses, on 8d6fb8a7

No acknowledged commit was lost, and no answer was wrong. **Runs 152 and 154 failed,** by two slow reads and four needless 40001s.
Each was made once, with its data in memory, on eight cores that were 96 to 100% busy at the median. The machine's other cores were building.

| run | commit | `check …` | seed | faults | operations | load | broken |
|--:|---|---|--:|--:|--:|---|---|
| 151 | 8d6fb8a7 | `gaps --seconds 330` | 627704602 | 48 | 252,335 | 77, 100 | None. The longest gap was 0.68 s, and the longest read 2.20 s |
| 152 | 8d6fb8a7 | `outages --seconds 240` | 296331269 | 6 | 240,034 | 99, 89 | B6 (ai) |
| 153 | 8d6fb8a7 | `damage --seconds 240` | 624977617 | 16 | 235,101 | 102, 110 | None. The longest read took 1.97 s |
| 154 | 8d6fb8a7 | `scale --seconds 150` | 195777848 | 35 | 142,063 | 84, 61 | D27 (aj) |
| 155 | 8d6fb8a7 | `large --seconds 150` | 742573766 | 0 | 126,792 | 49, 62 | None. The longest gap was 0.62 s |
| 156 | 8d6fb8a7 | `wide --seconds 150 --slowness 4` | 804403114 | 3 | 85,381 | 74, 143 | None. The longest read took 0.94 s |

- **ai. Not traced.** Two reads of six tables, at snapshots that were 38 and 57 s old, were answered after 3.6 and 4.6 s. A frozen machine had just been replaced, and its ranges were being copied.
- **aj.** In one change of checkers, a transfer of locks did not arrive in time. [It is now sent again](bugs/locks-were-sent-only-once.md) if its connection breaks.

# After the redesigns of storage, pacing, statements and rights

No acknowledged commit was lost, and no row was wrong. **Runs 146, 148 and 149 failed,** by delays, needless 40001s and storage that did not catch up. **Run 150 failed by one wrong refusal.** It alone has the last code.
Each was made once, with its data in memory, on cores that were 97 to 100% busy at the median. Runs 143 and 145 shared three cores with builds, and the others had eight. Run 150 began beside the end of the repository's tests.

From run 143 on, the recorder has the subjects `tenants` and `listings`. No client, rule or limit was taken away. Their eight planted breaches were found in the record of run 145. The older ones were not planted again.

| run | commit | `check …` | seed | faults | operations | load | broken |
|--:|---|---|--:|--:|--:|---|---|
| 143 | 681fe0ad | `--seconds 15 --only freeze:gateway`, lightly | 704373152 | 3 | 8,495 | 242, 163 | None |
| 144 | 681fe0ad | `--seconds 580` | 301716207 | 61 | 348,590 | 59, 141 | None. The longest gap was 0.57 s, and the longest read 2.09 s |
| 145 | 681fe0ad | `--seconds 170`, lightly, with gateways paused and cut off | 225129801 | 24 | 61,082 | 143, 386 | None. The longest gap was 0.70 s, and the longest read 2.20 s |
| 146 | 069d2e43 | `copies --seconds 200` | 165815660 | 8 | 105,276 | 90, 71 | D9 (ae). B6, D6 (af) |
| 147 | 069d2e43 | `--gateways 18 --slowness 6 --seconds 200` | 301949226 | | | 90 | Did not start: five machines cannot take 18 gateways |
| 148 | 069d2e43 | `--machines 18 --gateways 18 --slowness 6 --seconds 180` | 605012128 | 3 | 114,474 | 71, 56 | B6, D6, D9, D11, D27, D36, D40 (ag) |
| 149 | 95166280 | `copies --seconds 60 --without listings,tenants` | 165815660 | 8 | 142,256 | 56, 46 | D9 (ae). B6, D6 (af) |
| 150 | b5ae17f0 | `--seconds 700` | 313812485 | 73 | 757,648 | 32, 10 | B8 (ah). No gap passed 0.5 s, and the longest read took 2.04 s |

*Lightly* is `--slowness 4 --without migrations,definitions,databases,scrolls,feed,listeners,loops,cancels,temporaries,queues`.
Run 145 had `--only freeze:gateway,flap:gateway,freeze:machine,isolate:machine,deafen:machine,mute:machine,freeze:switch,kill:switch`.
In runs 144 and 145, a lost right was tried 4,108 times, 929 of them where a fault may have kept the gateway from hearing of it. None was answered.

- **ae. New, and open.** After `replace leader-machine`, the new machine's storage was still catching up when 90 s had passed. In run 146 a second replacement did no better, although the database ended with only 412,037 rows.
  The cluster became healthy once the load had stopped, and `verify` agreed. Two statements had no answer after 40 s, and eight in run 149.
  That run is a control, from before the redesigns, so they are not the cause. Run 134 had no such breach. By reading, nothing slows the writers for a replica that is copying, so on full processors it may never gain on them. That is not proved.
- **af. Not traced.** In run 146, 24 reads took over 2.5 s, and up to 10.5 s. All but two were the backups' audit, which reads several tables. Two gaps were 1.14 and 1.43 s.
  The control had 12 such reads, of up to 13.2 s, and a gap of 1.40 s. Both had rows of 40 MB, as in (y).
- **ag. Overload.** Eighteen gateways with their probes are too much for eight cores, and reads timed out before the first fault. Gaps reached 15 s, and 191 statements had no answer after 40 s.
  Four of six stores stayed behind for minutes, and `scale` did not end. So this run says little of a wide cluster's times. It does show that starved storage does not recover while the load lasts.
- **ah. New, open, and a wrong answer.** At PostgreSQL's READ COMMITTED, `DELETE FROM families WHERE id = 222` got 23503, "still referenced", although that key is `ON DELETE CASCADE`. It should have succeeded, or got 40001.
  Its gateway was being paused again and again. The statement took 0.63 s, and 70 ms before its end another gateway committed a new child. No orphan was left.
  Perhaps it lost its lock in a pause, and the check then saw a child that the cascade had not. That is not traced, it has no reproduction yet, and whether older commits have it is not known.

**Not run:** `gaps`, `outages`, `damage`, `scale`, `large`, `wide` and `zones`. The recorder has no standby, and its probes leave little time to doze.

**The recorder missed wrong answers that 069d2e43 had.** Others found and mended them, such as [a revoked row that was shown by way of a write](bugs/a-copy-showed-a-revoked-row.md)
and [a write that waited and left out new rows](bugs/a-write-that-waited-left-out-new-rows.md). No subject is aimed at either yet.

## By hand

- **Many gateways, on 069d2e43.** With 18 gateways and four clients, a replica of the sequencer was killed or frozen 26 times. All 12,990 reads were fresh, and the longest took 35 ms.
- **Dozing, on 069d2e43.** After 2.5 s of idleness, a process of each role but the gateway was killed or frozen, 20 times in all. The next reads and commit were right, and took 0.16 s at most.
- **Text search, `citext`, trigrams and `COPY`, on 681fe0ad.** About 1,000 statements were compared with PostgreSQL 18, as were dumps, imports, the feed, 36 races at three levels, and loads of 200,000 rows.
  Backups were restored, and indexes built beside writers. No inverted index gave a wrong row. Six faults showed, each now a reproduction in [`tests/bugs`](../tests/bugs):

| reproduction | now |
|---|---|
| `stored_sql/changed_columns_and_types::a_check_on_text_keeps_its_meaning_when_the_column_becomes_citext` | Mended by c4421a92 |
| `stored/a_change_of_type_that_a_gin_index_cannot_follow_is_rejected` | The same |
| `feed/a_citext_key_that_changes_its_case_is_sent_with_the_old_key` | The same |
| `schema/a_generated_tsvector_is_added_beside_writers` | The same |
| `limits/a_read_after_a_load_with_an_inverted_index_needs_no_retry` | Holds on 069d2e43 |
| `privileges/owners_and_grants::a_text_search_configuration_heeds_its_owner_and_its_schema` | Open |

Also, `COPY … (HEADER MATCH)` took an empty file, which PostgreSQL rejects. That [has been mended](bugs/three-small-differences-from-postgresql.md).

## A second reading of changed tests

| change | is it as strict? |
|---|---|
| 1c72c000 and b5ae17f0: the ambush on every replica waits for current and flushed storage | Its assertions are, and both waits have a deadline. It covers less: nothing now damages two replicas while the third is behind or unflushed |
| 69cea718: the oracle lets a row's writer replace a loaded index entry | **No, but it is sound.** The entry must name the same row, and the same commit must write that row under the usual rule. This rule does not check the included values. D149 does, but not during a build |
| b48e2c66 to 80f731ef: the types' conformance test | Yes. It gains extensions and samples, and its database's collation is now C, as its server's is |
| The same: `an_import_leaves_out_all…` has `macaddr` for `tsvector` | Yes. It needs a refused type, and its assertions are the same |
| The same: the mutant of a scan's dependence on an index entry | By reading, nearly. It now also breaks `Reading::Required`, so it may be a little easier to catch |
| 71e7935e: three reproductions about sequences | Stricter. Every old case stays, and each also runs with `CACHE 32`. That commit changes none of the recorder's rules |
| 61c79491, eeeceb5a and c1ee0401: the recorder's judge | Yes, for every older course. Only the new fault `stall` and the new `--round-trip` are allowed more time |

# On the way to 0.4

No acknowledged commit was lost, and default sequences rose in real time in every run but the control, run 131. **Runs 131 to 141 all failed.**
The one wrong answer of runs 133 to 140 is (ab). Runs 141 and 142 have its fix, and no wrong answer.
Each run was made once, with its data in memory. All but run 142 had eight cores, 95 to 97% busy at the median. They were not idle cores: the machine's other 24 were overloaded by builds and tests,
which sometimes spilled over. *Load* is the whole machine's load average at a run's start and end.

From run 131 on, the recorder has the subject `serials`, a second pair of sequences in `sequences`, and an ordinary role for 52 to 63% of the operations.
From run 133 on, it also judges that no number is drawn below a `last_value` that was shown. No client, rule or limit was taken away.

| run | commit | `check …` | seed | faults | operations | load | broken |
|--:|---|---|--:|--:|--:|---|---|
| 131 | e0bd83f0 | `copies --seconds 40 --only calm` | 24733384 | 0 | 34,473 | 77, 87 | D135 in 1,158 of 3,125 checks and D136, as expected of its blocks. D9, D36 (aa). D36, D40 (y) |
| 132 | 542a0c62 | `--seconds 700` | 704884368 | 61 | 727,005 | 78, 76 | D9 (aa). No gap passed 0.5 s, and the longest read took 2.00 s |
| 133 | 542a0c62 | `copies --seconds 40 --only calm` | 876776396 | 0 | 40,573 | 76, 84 | D36 (y), D136 (ab) |
| 134 | 542a0c62 | `copies --seconds 240` | 123577041 | 32 | 168,706 | 57, 535 | D6, D7, D8 (y). D9 (aa), D136 (ab). B6, D6, D36 (ac) |
| 135 | f5dc6790 | `damage --seconds 240` | 195064625 | 18 | 211,729 | 434, 126 | D136 (ab). The longest gap was 0.56 s, and the longest read 2.29 s |
| 136 | f5dc6790 | `outages --seconds 240` | 124818708 | 6 | 236,504 | 126, 76 | D136 (ab). The longest read took 1.98 s |
| 137 | f5dc6790 | `gaps --seconds 330` | 727003195 | 48 | 328,580 | 76, 42 | D136 (ab). The longest gap was 0.70 s, and the longest read 1.98 s |
| 138 | f5dc6790 | `scale --seconds 150` | 745997379 | 40 | 150,233 | 37, 117 | D9 (aa), D136 (ab) |
| 139 | f5dc6790 | `wide --seconds 150 --slowness 4` | 562474043 | 3 | 71,764 | 117, 288 | D9 (aa), D136 (ab). D59, D62 (ad). The longest gap was 0.83 s, and no router passed 71 MiB |
| 140 | f5dc6790 | `large --seconds 150` | 555188784 | 0 | 155,370 | 288, 111 | D9, D36 (aa). D136 (ab) |
| 141 | d930aa90 | `--seconds 700` | 973822638 | 70 | 752,334 | 10, 49 | D9 (aa). No gap passed 0.5 s, and the longest read took 2.00 s |
| 142 | 13a92d78 | `--seconds 100 --slowness 2`, as below | 817590354 | 16 | 62,984 | 61, 93 | None |

**No whole course has run on the last code.** 186b0f50 and 87d9780b, which changes inserts with a serial key, came after d930aa90. Only run 142 has them, and it was short, on three cores,
with `--only checker,all-checkers,kill:checker-machine,isolate:checker-machine --without migrations,definitions,databases,scrolls,feed,listeners,loops,cancels,temporaries,queues`.
`damage` ran before the later fixes of disks and topologies (ffc52f9e, 46e55e7f and 2e951dda).

- **aa. Known, and no longer rare.** Sixteen rewrites or new indexes of 3,000 rows had no answer after 40 s in runs 131 to 141, two of them with no fault.
  In run 132 the median of 218 took 0.4 s, and the slowest eight took 34 s or more. The busier machine and the recorder's further clients may both have made it likelier.
- **y. Known.** Six of run 134's seven gaps, of 1.66 to 3.38 s, began as a row of 40 MB was committed or read. So did the failed reads of run 133, and two of the four in run 131. The other two were not traced.
- **ab. New, and a wrong answer.** `last_value` showed the end of a statement's batch. That statement gave back its rest, and later draws got numbers at or below the one that was shown.
  For example, a `COPY` got 205 after `last_value` had been 227. No number came twice. 2e7ed7b9 fixes it, and neither 542a0c62 nor f5dc6790 has that commit.
- **ac. Not traced.** Just after all machines were killed and started, a read that counts 20,000 rows took 3.68 s, and its answer was right. After a machine lost its power, another gateway read nothing for 1.22 s.
  With no fault, one lone read timed out. The repository's own tests were running on the same machine.
- **ad. Not traced.** A cancel that was sent to another gateway ended a wait for a row after 1.22 s. That was in the run's first two seconds, as all clients began.

An earlier run with run 134's seed had started its importers while every machine was dead, which was the recorder's mistake. Now an importer starts only once its target answers,
and all six imports of run 134 finished with both sides equal. One try of a cut-over was still spent that way, so those now wait too. The number of tries and all limits are as they were.

All 209 planted breaches were found in the record of run 133. In that of run 131, 193 of 208 were: the others plant a gap or a falling id, of which that run had real ones.

## The caveats, tried again

These are the 25 in [PROMISES.md](../tests/promises/PROMISES.md) that are the price of a fix. None gave a wrong result on 542a0c62.

| how | caveats | what was seen |
|---|---|---|
| By hand | D26, D36 (migrations), D39 (a huge `INSERT`), both of D50, D75 with D120 (swaps), D98 | 54000 for 2.2 million locks. 40001 for a migration whose table was written, and for 2.5 million rows with a rival, and the rival's row stayed. `1_000` is a thousand in a routine. 23505 for a published swap. A stale temporary index served no query and refused writes. A temporary default or check failed once what it named was gone, and did not take a new object of that name |
| By the reproduction of the nearest fix, in `tests/bugs` | B6, D33, D35, D36 (pipelines), D39 (changes of schema), D42, D52, D59, D74, D75, both of D78, D101, D118, D120 | Each held. They show that the fix works, and do not all reach the caveat's own case |
| By the recorder | D117 | Sequences with a `CACHE` repeated no number, and heeded every `setval` |
| Only read | D60 with D101 (the memory of locks), D111 | They cost memory and one stop, and change no answer |

They were tried once more on f78fcee7, and none gave a wrong result. The cases by hand ended as above, now also with partitions, covering indexes and exclusion constraints:
twelve migrations whose table was written all got 40001, a stale temporary index served no prepared query, and swaps of keys between partitions were sent in an order that can be applied.
Twenty-three reproductions of the nearest fixes held, among them one for the new caveat of D82. The other seven new caveats were only read. They cost numbers of a sequence, a place in a queue, or an error.
One neighbour of D75's caveat was a bug, since mended: [a swap under an exclusion constraint](../tests/bugs/feed/a_swap_under_an_exclusion_constraint_stops_no_subscriber.py) stopped a PostgreSQL subscriber.

# On fd00f39a and d2cb5c53

No acknowledged commit was lost, and no answer was wrong. **Run 128 failed.** Each run was made once, on eight cores that were 92 to 98% busy at the median, with its data in memory.
Runs 124 to 129 are of fd00f39a. Three fixes of loads and scans followed, so run 130 is of d2cb5c53.

| run | `check …` | seed | faults | operations | broken |
|--:|---|--:|--:|--:|---|
| 124 | `--seconds 700` | 215099849 | 90 | 982,355 | None. The longest gap was 0.56 s, and the longest read 2.01 s |
| 125 | `gaps --seconds 330` | 669670583 | 51 | 542,074 | None. The longest gap was 0.60 s, and the longest read 1.97 s |
| 126 | `scale --seconds 150` | 787965282 | 39 | 288,433 | None |
| 127 | `outages --seconds 240` | 602516452 | 6 | 409,495 | None. The longest read took 2.02 s |
| 128 | `wide --seconds 100 --slowness 4` | 452091330 | 3 | 72,970 | D9 (aa). The longest gap was 0.69 s, and no router passed 66 MiB |
| 129 | `large --seconds 60` | 324887747 | 0 | 122,100 | None |
| 130 | `--seconds 700` | 529116459 | 57 | 963,428 | None. The longest gap was 0.63 s, and the longest read 2.03 s |

- **aa. New, though 4f9b8974 has it too.** One `CREATE INDEX` of 3,000 rows had no answer after 40 s, while journals paused and a subscriber was frozen. Its table's writers went on.
  Slow commits beside writers are enough to make such work that long: `schema/a_small_table_is_rewritten_soon_beside_writers_while_commits_are_slow.py`.
  That is the likely cause here, and of the changes of schema that had no answer in runs 96 and 121. A frozen subscriber of a small cluster did not cause it.

**`damage` was not run on these commits, and `copies` has no verdict here.** One run of it on d2cb5c53, with seed 600062899 and by an author of the code, had not ended when this was written: a `scale` was still under way. So no finished run exercised D17, D41, D70 to D72, D77, D78, D88, D105, D109 or D124. Since (y) is open, `copies` would likely fail.

# On 4f9b8974

No acknowledged commit was lost, and no answer was wrong. **Four runs failed:** three beside a request that the recorder had lacked, a row of 40 MB, and one by the recorder's mistake.
Run 108 was made by an author of the code, and its log was not kept. Run 111 tried out the new subjects on overloaded cores.
The others had eight cores, 88 to 99% busy at the median, and kept their data in memory. The machine's other cores were overloaded.

From run 111 on, the recorder has the subjects `moves`, `neighbours` and `scrolls`, swaps of keys in `feed`, moved keys in `waiters`, and the fault `put-back`.
No client, rule or limit was taken away. Runs 116 and 123 are controls, by the recorder as it was before. Run 122 is of a later build, of about 319b4fc1.

| run | `check …` | seed | faults | operations | broken |
|--:|---|--:|--:|--:|---|
| 108 | `copies --seconds 200` | 877988827 | 18 | 386,725 | None |
| 109 | `damage --seconds 240` | 209992179 | 18 | 310,779 | None |
| 110 | `--seconds 700` | 329665575 | 58 | 767,320 | None. No gap passed 0.5 s, and the longest read took 1.99 s |
| 111 | `--seconds 40 --only calm --slowness 2` | 586835148 | 0 | 34,749 | None |
| 112 | `copies --seconds 40 --only calm` | 278685079 | 0 | 39,323 | B6, D36, D40 (y) |
| 113 | `--seconds 60 --only put-back` | 291044142 | 10 | 132,515 | None |
| 114 | `--seconds 700` | 647001144 | 70 | 811,263 | None. No gap passed 0.5 s, and the longest read took 2.05 s |
| 115 | `copies --seconds 70 --only calm --without backups,imports,freight` | 270502113 | 0 | 77,000 | D27, D28, D35, D36, D39, D92, D114 (y) |
| 116 | `copies --seconds 40 --only calm`, with no long rows | 883289396 | 0 | 43,088 | None. The longest gap was 0.25 s |
| 117 | `scale --seconds 150` | 605325853 | 39 | 225,206 | None |
| 118 | `wide --seconds 100 --slowness 4` | 317968005 | 3 | 74,055 | None. The longest gap was 0.44 s, and no router passed 69 MiB |
| 119 | `large --seconds 60` | 476686715 | 0 | 122,362 | None |
| 120 | `outages --seconds 240` | 104633248 | 7 | 434,481 | None. The longest read took 1.96 s |
| 121 | `copies --seconds 240` | 432571823 | 21 | 341,197 | B6, D6, D9, D11, D27, D36, D40 (y) |
| 122 | `--seconds 500` | 615074173 | 38 | 829,337 | None. No gap passed 0.5 s, and the longest read took 1.98 s |
| 123 | As run 121, with no long rows | 432571823 | 21 | 302,226 | D72, by the recorder's mistake (z) |

- **y. New.** With no fault, a `COPY` of one row of 40 MB and thirty of 1 MB, which is read back at once, stopped all commits for up to 2.7 s and reads for up to 3.1 s.
  That read got 40001 each time. So did bystanders, some for a lost lock, and one of their reads took 4.57 s. Every breach of runs 112 and 115 is a 40001 or a late read.
  The processors were saturated. On idle ones the commit holds others up for 0.3 s, as [a large one may](../docs/pauses-and-overload.md#memory), and with the read for up to 1.4 s.
  There only the read itself fails: `limits/a_read_of_a_new_long_row_needs_no_retry.py`. `copies --without loads` leaves these rows out.
  In run 121 the same came with faults. Two of those had gaps of 1.95 and 2.62 s, each as such a row was read. A `scale` was not done after 180 s, while 109 lone statements failed,
  and six changes of schema had no answer after 40 s. The causes of those were not traced, but the control had none of them, and its `scale` took 95 s.
- **z. The recorder was wrong,** as far as can be told. It killed a `backup` that seems to have just finished, and ran it again, which said "already holds a backup". That backup was not kept.
  Now it asks `restore --check` after the kill. If that passes, the backup must restore and be one moment, like any other. If not, the same command must finish it, as before.

Of 190 planted breaches, 185 were found in the record of run 112, with all the new ones. The other five plant a gap just where that run had a real one, and were found in run 116.

# On 95d1de0c and 37e087bd

These runs came after the last fixes, and each was made once. They had eight cores, 92 to 96% busy at the median, and kept their data in memory. Each began while the one before was still being judged.
Runs 100 to 106 are of 95d1de0c. Two fixes of `COPY` followed, so run 107 is of 37e087bd.

| run | `check …` | seed | faults | operations | broken |
|--:|---|--:|--:|--:|---|
| 100 | `--seconds 700` | 807663905 | 90 | 1,099,298 | None. No gap passed 0.5 s, and the longest read took 1.97 s |
| 101 | `gaps --seconds 330` | 587951332 | 52 | 559,063 | None. The longest gap was 0.54 s, and the longest read 1.97 s |
| 102 | `scale --seconds 150` | 819937709 | 38 | 245,893 | None |
| 103 | `outages --seconds 240` | 412300337 | 7 | 458,611 | None. The longest read took 2.09 s |
| 104 | `wide --seconds 100 --slowness 4` | 190579015 | 3 | 90,958 | None. The longest gap was 0.41 s, and no router passed 67 MiB |
| 105 | `large --seconds 60` | 102408176 | 0 | 115,679 | None |
| 106 | `copies --seconds 240` | 166206797 | | | Stopped by hand after 20 s, before any fault had ended, to leave time for run 107 |
| 107 | `--seconds 300` | 207036297 | 44 | 596,320 | None. No gap passed 0.5 s, and the longest read took 1.96 s. One `scale` took 120 s of it |

**`copies` and `damage` were not run to their end on these commits.** So no run exercised D17, D41, D70 to D72, D77, D78, D88, D105 or D109.

# On 8e3e0cce and b795d3f4

**Run 96 failed.** Somebody else made it, on 8e3e0cce and with four cores, where the recorder needs eight. The others had eight, 92 to 95% busy at the median, and a build of b795d3f4.

| run | `check …` | seed | faults | operations | broken |
|--:|---|--:|--:|--:|---|
| 96 | `wide --seconds 40 --slowness 4` | 60890107 | 3 | 14,117 | B10, B12, D9, D28 (x) |
| 97 | The same | 60890107 | 3 | 39,727 | None. The longest gap was 0.44 s |
| 98 | `--seconds 700 --seed 948171783` | 948171783 | 77 | 981,840 | None. The longest gap was 0.67 s, and the longest read 1.97 s |
| 99 | `scale --seconds 150` | 565690037 | 38 | 218,421 | None |

- **x.** Commits stopped for 1.87 and 1.21 s beside paused journals. Two changes of schema and two calls of `nextval` had no answer after 40 s. A real deadlock ended with 40001 after 2.1 s, and not with 40P01.
  The processors were 97 to 99% busy at each breach, and commits stopped for 0.80 s even with no fault. So starvation is likely, but not proved: the clients' records were not kept,
  and run 97 differs in its build as well as in its cores.

Run 98 is the case that first showed (u). The same switch kept pausing, and no gap beside it passed 0.5 s.

# On eaac8eb4

These runs came after four small fixes in the SQL layer, and each was made once. Every promise that they exercised held. They had eight cores, 85 to 96% busy at the median, and kept their data in memory.

| run | `check …` | seed | faults | operations | broken |
|--:|---|--:|--:|--:|---|
| 90 | `--seconds 540` | 430313031 | 48 | 850,945 | None. The longest gap was 0.99 s, and the longest read 1.97 s |
| 91 | `scale --seconds 150` | 19441729 | 39 | 260,530 | None |
| 92 | `outages --seconds 240` | 531094212 | 7 | 468,909 | None. The longest read took 1.97 s |
| 93 | `large --seconds 60` | 693959696 | 0 | 126,959 | None |
| 94 | `wide --seconds 100 --slowness 4` | 32741206 | 3 | 91,587 | None. The longest gap was 0.30 s, and no router passed 69 MiB |
| 95 | `--seconds 770` | 312749040 | 94 | 1,035,638 | None. The longest gap was 0.79 s, and the longest read 2.04 s |

In run 90 the longest gap came when a checker's machine lost its disk. Two `scale`s took 124 and 128 s of it, and D8 was judged for just one fault.
Run 95 judged it for three. Its longest read is over B6's 2 s, but within the 0.5 s that the rule allows for the journey.
The gaps of runs 83 and 89 did not show again, but nothing in this commit has mended them.
No run exercised D17, D41, D70 to D72, D77, D78, D88, D105 or D109.

# On 60753cf3

No acknowledged commit was lost, and no answer was wrong. **Two runs failed,** each for a gap in commits. Each run was made once.
The runs had eight cores, 76 to 98% busy at the median, and kept their data in memory. Some began while the one before was still being judged.

| run | `check …` | seed | faults | operations | broken |
|--:|---|--:|--:|--:|---|
| 82 | `scale --seconds 150 --seed 769971111` | 769971111 | 39 | 192,571 | None. D27, which runs 70 and 75 broke, now holds |
| 83 | `--seconds 700` | 948171783 | 82 | 1,022,007 | D6 (u). The longest read took 1.98 s |
| 84 | `gaps --seconds 330` | 473952806 | 55 | 549,682 | None. The longest gap was 0.82 s, and the longest read 2.14 s |
| 85 | `outages --seconds 240` | 299643861 | 7 | 437,480 | None |
| 86 | `wide --seconds 100 --slowness 4` | 498550752 | 3 | 89,687 | None. The longest gap was 0.40 s, and no router passed 69 MiB |
| 87 | `large --seconds 60` | 961838923 | 0 | 137,562 | None |
| 88 | As run 79 | 742909311 | 4 | 71,018 | None, but see (v) |
| 89 | `copies --seconds 240` | 567406040 | 34 | 447,775 | D8 (w) |

- **u. New.** One gateway committed nothing for 1.13 s while the switch of a checker's machine kept pausing. The others went on after 0.6 s. [The cause](bugs/a-lost-check-waited-for-its-deadline.md) was found later.
  `cluster/commits_go_on_while_a_switch_keeps_pausing.py`.
- **v.** No load got "snapshot too old", as those of runs 77 and 79 did. Two timed out while all checkers were dead, which the rule spares (s), so D41 was judged for just one.
- **w.** One gateway committed nothing for 1.53 s while a machine with a checker, a journal's leader and the sequencer's leader lost a fifth of its packets. [The causes](bugs/a-leaders-machine-that-loses-packets-delays-commits.md) were found later, and mended in part. [A marked test](../tests/bugs/cluster/commits_go_around_a_leaders_machine_that_loses_packets.py) shows it.
  No load of this run could be judged for D41. Three lost their lock beside the loss of another gateway, as in (t). An export and two backups gave up with "timed out waiting for a snapshot" just after a machine was replaced, which the judge does not count.
  The replacement was not the cause. They had begun two minutes earlier, while the directory that they were given was that of another cluster (`foreign-disk`). They warned of that all along, and rightly read nothing.

`damage` was not run on this commit.

**Somebody else has checked the rule for D41 (s, t). It is as strict as the promise, for the faults that it judges.** That speaks of the failure of one process, and the rule also asks a load to outlast all checkers.
It spares only a timeout that comes before they are back. Such a load must still fail retryably and leave nothing, and the "snapshot too old" of run 79 would still be a breach.
But the rule judges no load beside a fault of a switch or of another gateway, which the promise covers. So this was tried by hand, at PostgreSQL's READ COMMITTED, on a machine with a checker and another gateway.
Six loads of six committed while its switch was frozen, and again while that was dead. **All six got 40001 when the whole machine was killed.** That is more than one process, and [is documented](../docs/isolation.md#regaining-locks).

# On 22676c51

No acknowledged commit was lost, and no answer was wrong. **One new bug was found,** which gives a needless 40001.
Runs 75, 76, 80 and 81 had eight cores to themselves, 91 to 97% busy at the median, and kept their data in memory.
Runs 77 to 79 tried out the new subjects `loops` and `freight` on overloaded cores, as `copies --only kill:checker,kill:all-checkers,calm --without backups,imports,loads`. Run 80 has both, and run 81 has `loops`.

| run | `check …` | seed | faults | operations | broken |
|--:|---|--:|--:|--:|---|
| 75 | `scale --seconds 150 --seed 769971111` | 769971111 | 39 | 217,830 | D27 (p), for 7 of 23 holders. D116 (o) now holds |
| 76 | `--seconds 500` | 625872764 | 51 | 844,009 | None. The longest gap was 0.84 s, and the longest read 2.21 s |
| 77 | A trial, `--seconds 50 --slowness 2` | 742909311 | 4 | 47,101 | D41 (r); B8 and D39, by the recorder's own overflow of an `int` |
| 78 | A trial, `--seconds 60 --slowness 3`, with no statement after a load | 742909311 | 4 | 56,162 | None |
| 79 | The same, with that statement again | 742909311 | 4 | 55,431 | D41 (r, s) |
| 80 | `copies --seconds 240` | 801581913 | 18 | 313,984 | None by its verdict, but see (t). One `scale` took 126 s of it |
| 81 | `gaps --seconds 330` | 888875668 | 52 | 576,358 | None. The longest gap was 0.56 s |

- **r. New.** At PostgreSQL's READ COMMITTED, a load after `TRUNCATE` that had lost its checkers got "snapshot too old" at its next statement, if anybody had changed any schema meanwhile.
  So does a migration, which breaks D118. `schema/a_migration_at_read_committed_outlasts_its_checkers_beside_another.py`.
- **s.** One such statement timed out while all three checkers were dead. D41 speaks of one process, so the new rule was then written to spare just that.
- **t.** D41 is judged only where no fault has touched any gateway or switch. Six of this run's ten loads failed beside such faults: three with their own connection, two as in (r),
  and one because its table's lock was lost. A machine with a checker and another gateway had been replaced, and then [no lock is regained](../docs/isolation.md#regaining-locks).
  The run's own rule knew only faults of checkers. Its record was judged again by the wider one, which held for two loads.

**`waiters` was less strict than D116.** After a fault it accepted a statement that had run afresh, but the documents allow no such retry in an interactive transaction. That allowance is gone.
No answer of runs 75, 76 or 78 to 81 needed it. Its new planted breach, and the eight of `loops` and `freight`, were found in the record of run 80.

`sequences` already moves a busy sequence beside frozen gateways. No number came twice. Beside a frozen or isolated gateway a move took 0.86 s at most, but no rule judges that time.
`outages`, `damage`, `large` and `wide` were not run on this commit.

# On 782cca0b

No acknowledged commit was lost. **Two new bugs were found, and one is a wrong order of rows.** Both showed to requests that the recorder had lacked: the subjects `waiters` and `listeners`.
Runs 66 and 70 to 74 have those. Their eight planted breaches were found in the record of run 66.
Runs 66 to 74 had eight cores to themselves, and kept their data in memory. Those with a whole record were 84 to 93% busy at the median. The machine's other cores were busy with builds.

| run | `check …` | seed | faults | operations | broken |
|--:|---|--:|--:|--:|---|
| 65 | `--seconds 200` | 459498841 | 29 | 369,952 | None |
| 66 | `--seconds 25 --only calm` | 611052664 | 0 | 60,709 | D116 (o) |
| 67 | `outages --seconds 240` | 996225534 | 7 | 415,358 | None |
| 68 | `wide --seconds 100 --slowness 4` | 12471687 | 3 | 92,759 | None. The longest gap was 0.34 s, and no router passed 66 MiB |
| 69 | `large --seconds 60` | 702921472 | 0 | 144,162 | None |
| 70 | `scale --seconds 150` | 769971111 | 40 | 259,631 | D116 (o); D27 (p) |
| 71 | `--seconds 700` | 595576748 | 66 | 879,350 | Could not tell, by the recorder's mistake (q) |
| 72 | `damage --seconds 240` | 418929859 | | | Stopped by hand after 17 s, since it had the same mistake |
| 73 | `--seconds 700 --seed 595576748` | 595576748 | 66 | 1,111,528 | D116, and by it D2, D3 and D93 (o). The longest gap was 0.53 s, and the longest read 1.97 s |
| 74 | `damage --seconds 120` | 111657021 | 10 | 217,227 | D116, and by it D2, D3 and D105 (o) |

Run 65 was made by somebody else, who had written none of the code either. Its longest read took 1.97 s. It did not exercise B10, B12, B14, D17, D70 to D72, D77, D78, D88, D105 or D109.

- **o. New.** At PostgreSQL's READ COMMITTED, a query with `ORDER BY` and `FOR UPDATE` or `FOR SHARE` that had waited gave a changed row in the place of its new value. PostgreSQL gives it where it was found.
  The rows and their values were right, and every breach of D116 in these runs was just this. The judge also counts it against the promise of any hard fault nearby.
  `waits/rechecked_rows::a_waiting_query_gives_its_rows_in_the_order_that_it_found`.
- **p. New.** Three of 27 transactions that had only locked 12,000 rows got "snapshot too old" at `COMMIT`, with no fault. Each was still taking its locks when `scale` began.
  `locks/rows_that_are_locked_just_after_a_change_of_checkers_can_be_committed.py`.
- **q. The recorder was wrong.** `waiters` asked a lost connection for its pid, which ended two processes of clients, at 45 and 179 s. Their last transactions are in the tables and not in the record.
  So the judge listed breaches of B4, B9, D4, D24, D53 and D75, and by them of D2, D3 and D93, before it said that it could not tell. Each commit that it names was under way in one of those two as it ended.
  It also saw (o). Run 73 deals the same faults to the mended recorder, whose rules are the same.

After a fault, `waiters` then also accepted the answer of a statement that had run afresh, but never a mixture of the two.
No answer of run 73 needed that. **`copies` and `gaps` were not run on this commit,** so D70 to D72, D77, D78 and D109 have no verdict here.

# On d7c49732

This run came after the last fixes, and was made once. Every promise that it exercised held. It had eight cores, 95% busy at the median, and kept its data in memory.

| run | `check …` | seed | faults | operations | broken |
|--:|---|--:|--:|--:|---|
| 64 | `--seconds 500` | 331210058 | 45 | 836,768 | None |

The longest gap in commits was 0.86 s, while a checker's machine lost packets. The longest read took 1.97 s.
Two `scale`s of all roles took 121 and 123 s, so the run dealt only part of a round of faults.
It did not exercise B10, B12, B14, D17, D70 to D72, D77, D78, D88, D105 or D109, which need other scenarios.

Somebody else read the recorder's changes since 18dfe327. **No verdict has become less strict:** no rule, limit or allowed error changed, and rules were only added.
A pipeline that first learns its balances now uses `SELECT`, `COPY` or a notice, so `SELECT` is dealt a third as often there, under the same rules.

# On 18dfe327 and 255b9289

No acknowledged commit was lost. **One answer was wrong.** The runs had eight cores to themselves, about 90% busy at the median, and kept their data in memory.
The machine's other cores were overloaded. From run 54 on, the recorder has the subject `definitions`, and pipelines that learn a value from `COPY` or a notice.
Run 52 tried those out, on shared cores. Their five planted breaches were found in its record.

| run | commit | `check …` | seed | faults | operations | broken |
|--:|---|---|--:|--:|--:|---|
| 52 | 18dfe327 | `--seconds 30 --only calm --slowness 2` | 295036164 | 0 | 56,682 | None |
| 53 | 18dfe327 | `--seconds 700` | 794988545 | 82 | 1,498,023 | None |
| 54 | 18dfe327 | `gaps --seconds 330` | 463028824 | 54 | 661,683 | D96 (n) |
| 55 | 18dfe327 | `outages --seconds 240` | 207612858 | 7 | 499,080 | None |
| 56 | 18dfe327 | `scale --seconds 150` | 214736474 | 39 | 315,953 | None |
| 57 | 18dfe327 | `wide --seconds 100 --slowness 4` | 464764586 | 3 | 101,883 | None |
| 58 | 18dfe327 | `large --seconds 60` | 649344404 | 0 | 134,413 | None |
| 59 | 18dfe327 | `damage --seconds 240` | 560869654 | 17 | 468,009 | None |
| 60 | 18dfe327 | `copies --seconds 240` | 141386865 | 36 | 397,996 | None |
| 61 | 255b9289 | `gaps --seconds 330 --seed 463028824` | 463028824 | 54 | 605,103 | None |
| 62 | 255b9289 | `scale --seconds 150` | 861071617 | 39 | 279,509 | None |
| 63 | 255b9289 | `--seconds 600` | 613888603 | 69 | 1,034,803 | None |

- **n. New.** At PostgreSQL's READ COMMITTED, a cursor with `FOR UPDATE` showed one half of a payment, in 1 of 745 cursors. Its checker's machine was losing packets, so its locks were gone,
  and its next fetch took a row's newest version all the same. That breaks B3 too. `locks/a_cursor_that_has_lost_its_locks_shows_no_part_of_a_transaction.py`.
  [It is fixed](bugs/a-cursor-showed-half-of-a-transfer.md) in 255b9289, and run 61 deals the same faults to the fix. Their timing differs, so the reproduction is the proof.

In run 53 a `scale` of all roles took 117 s with no fault, and 108 and 123 s in a flurry. No promise limits that.
In run 60 a `backup` could not start while every machine was dead, and said so.

# Between 5f342bb5 and 18dfe327

These were run along with the fixes, and their logs are lost. So this is only what was noted then. They have no numbers.

| commit | `check …` | seed | broken |
|---|---|--:|---|
| between 5f342bb5 and 4ffff453 | not known | 676818254 and 77844455 | B8; and D8, with a gap of 1.02 s |
| 4ffff453 | `--seconds 400` | | None |
| 4ffff453 | `wide` | | None |
| 4ffff453 | `gaps` | | None |
| 4ffff453 | `scale` | | None |
| 4ffff453 | `outages` | | None |
| 4ffff453 | `damage` | | Not judged: it was cut off |

# On 5f342bb5

No acknowledged commit was lost, and no answer was wrong. The runs had eight cores, 75 to 94% busy at the median, and kept their data in memory.
From run 32 on, the recorder has the subjects `keys`, `purses`, `queues` and `databases`, and the scenarios `copies` and `damage`.
Runs 32 and 33 tried those out, on a build with fewer optimizations and beside a compiler.

| run | `check …` | seed | faults | operations | broken |
|--:|---|--:|--:|--:|---|
| 32 | `copies --seconds 40 --only calm --slowness 2` | 659729508 | 0 | 73,293 | Could not tell: a bug in the recorder ended its backups and exports |
| 33 | `copies --seconds 130 --slowness 2`, with one fault of each kind of `damage` | 894685065 | 8 | 197,049 | B8 (l) |
| 34 | `--seconds 600` | 839971969 | 59 | 1,151,890 | B8 (l) |
| 35 | `scale --seconds 150` | 411999691 | 39 | 258,586 | None |
| 36 | `copies --seconds 240` | 885667242 | 13 | 334,057 | B8 (l); D9 (k) |
| 37 | `damage --seconds 240` | 967601248 | 20 | 475,157 | B8 (l) |
| 38 | `gaps --seconds 330` | 905457621 | 55 | 651,793 | B8 (l); D8 (m) |
| 39 | `large --seconds 60` | 797375294 | 0 | 141,087 | None. Its one transaction of 290 MB took 74 s |
| 40 | `outages --seconds 240` | 467386591 | 7 | 502,555 | B8 (l) |
| 41 | `--seconds 40 --only scale-in-flurry` | 319460929 | 1 | 250,795 | B8 (l) |
| 42 | `copies --seconds 40 --only calm` | 939940353 | 0 | 106,428 | None. All 135 planted breaches were found in its record |
| 43 | `wide --seconds 100 --slowness 4` | 589047540 | 3 | 105,663 | B10, B12 (j): no commit for 1.11 and 1.44 s, 30 s apart, on saturated processors |
| 44 | `copies --seconds 150 --only kill,freeze,flurry,power-off,isolate,empty-disk,old-disk` | 297096768 | 26 | 273,652 | B8 (l) |

- **j** and **k** are told of [below](#since-95cb781). The successor stopped in two of four replacements. The recorder now empties it once more and goes on, and the breach stands.
- **l. New.** `SET TRANSACTION SNAPSHOT` got 55000 while the exporter's gateway was silent. `outcomes/a_snapshot_of_a_silent_gateway_fails_retryably.py`.
- **m.** No commit for 1.14 s while a checker's machine lost packets. `cluster/commits_go_around_a_machine_that_loses_packets.py`.

Three more things were seen, which the judge does not count:

- A `scale` in a flurry took 126, 126 and 118 s. Run 41 was made to see why: one storage process was draining all that time. Old snapshots, which last a minute here, are the likely cause.
- In run 36 a continuous backup would not restore to one time, and its message was not kept. That time was probably in a kill of all routers, and a time at which the cluster stood still is refused.
  The recorder now keeps such a refusal, and counts it if there was no fault.
- In run 44 `restore --table` ended with "timed out waiting for a snapshot" while two machines were frozen. The same command then succeeded. [It now tries again](bugs/restoring-a-table-gave-up-at-a-pause.md).

## A second reading of the recorder's changes

- **The longer wait in `outages` (i) was less strict.** It gave every client 37 s more, also at a gateway that no fault touched. The judge now holds each answer to 40 s again,
  less only the time in which a fault was aimed at the client's own gateway. Run 40 passed that, with two answers of 43 and 46 s from a gateway that was frozen for 37.
- **The counting of breaches near a fault is as strict.** A promise is broken in just the same cases as before, and only the number differs.
- **The simulator's `migrations`** gained a step that moves rows, and lost no rule. Each older step is dealt six sevenths as often, so 18 seeds do the work of 15. Seeds 0 to 17 pass.
- PROMISES.md has every promise of the first list, word for word.

Three changes that came with that reading were then read by somebody else.

- **The rule for `outages` is as strict as the 40 s before it,** except for the time in which the client's own gateway was hit. Other scenarios still hang up after 40 s.
- **Going on after a failed replacement is as strict.** The problem is noted before the second try, and breaks D9 whatever follows. The second try empties the machine, so its disk is lost as evidence.
- **A refused time is judged more strictly than before,** when it was only printed. But any fault excuses it, and backup.md names only times at which `--follow` was not running.
  A refusal during a single fault, which should stall nobody for a second, is therefore seen only if D6 breaks too.

# Since 95cb781

The runs had eight cores to themselves, 80 to 93% busy at the median, and kept their data in memory. The machine's other cores were overloaded.
From run 19 on, the recorder has `subjects/`, and the faults `replace`, `foreign-disk`, and those of a checker's and a journal leader's switch.

| run | commit | `check …` | seed | faults | operations | broken |
|--:|---|---|--:|--:|--:|---|
| 18 | 5d2275d | `--seconds 480` | 960346256 | 50 | 908,076 | D6 (a) |
| 19 | 5d2275d | `--seconds 30 --only calm` | 43674504 | 0 | 73,998 | D26, D32, D37, D51, D92, D95 (b); D59, D62, D37 (c); D82 (d); D36 (e) |
| 20 | 5d2275d | `--seconds 45 --only replace,foreign-disk,journal-switch,checker-switch` | 323409927 | 1 | | D9, D93 (f). Stopped by hand after eight minutes, and not judged |
| 21 | 042ea50 | `scale --seconds 120` | 776494730 | 31 | 234,555 | D59 (c); D82 (d); D11 (e); D27 (g) |
| 22 | b36f7b3 | `--seconds 600` | 660962598 | 82 | 891,526 | D59, D62 (c); D82, and by it D2, D3 and D93 (d); D11, D36 (e) |
| 23 | 6e6b0ce | `--seconds 30 --only calm` | 908536852 | 0 | 79,616 | D82 (d); D36 (e) |
| 24 | 6e6b0ce | `outages --seconds 240` | 291205780 | 7 | 459,375 | D82, and by it D3 (d); D36 (e); D28 (h); D9, by the recorder's mistake (i) |
| 25 | fce66e0 | `--seconds 700` | 36629869 | 68 | 1,078,325 | D11 (e); D28 (h) |
| 26 | fce66e0 | `gaps --seconds 330` | 285388415 | 52 | 554,158 | D36 (e); D28 (h). The longest gap was 0.64 s |
| 27 | fce66e0 | `scale --seconds 150` | 931964776 | 40 | 285,217 | D11 (e) |
| 28 | fce66e0 | `large --seconds 60` | 142812623 | 0 | 150,846 | D36 (e) |
| 29 | fce66e0 | `wide --seconds 100 --slowness 4` | 126867464 | 3 | 103,200 | B12 (j) |
| 30 | 72f3768f | `--seconds 600` | 676818254 | 6 | 235,009 | D9, D93 (k). It ended there, and its record is not whole |
| 31 | 72f3768f | `--seconds 150 --only kill,freeze,restart,flap,flurry,isolate,power-off,old-disk,empty-disk,calm,scale:checkers` | 979344764 | 26 | 303,015 | None. It leaves out the fault that ended run 30, and does not stand in for it |

All 99 planted breaches were found in the record of run 23. Two earlier tries, in runs 19 and 23, missed six and four: a real breach of the same promise already stood in
the same place, and the count did not rise. The judge now counts each promise that is broken near a fault.

Reproductions are in [`tests/bugs`](../tests/bugs).

- **a.** No commit for 6.5 and 4.2 s while the switch of a seated checker was dead. `cluster/commits_go_on_without_a_checkers_switch.py`.
- **b.** Known bugs that this commit still had, so the new rules find real breaches: two holders after a caught exception, orphans under a new foreign key,
  rows lost by a migration, writes past `LOCK TABLE`, and a free row that was skipped. None showed in run 21 or 22.
- **c.** A lone update of a counter behind a lock heeded no timeout or cancel. `locks/an_update_of_a_counter_obeys_timeouts_and_cancels.py`.
- **d. New.** An open transaction at another gateway used a right after its loss had been acknowledged, with no fault too: 63 of 571 tries in run 22.
  `access/a_revoke_counts_at_once_at_another_gateway.py`.
- **e. New.** A pipeline that was sent whole got 40001 where a second run would have given 23514. `outcomes/a_pipeline_that_has_told_nothing_needs_no_retry.py`.
- **f.** The cluster never served again after a replaced machine woke up. `cluster/a_replaced_machine_that_wakes_up_takes_no_part.py`.
- **g. New.** One of 949 transactions that had only locked got "snapshot too old" during `scale`. `locks/a_late_gateway_keeps_its_locks_through_scale.py`.
- **h. New.** A session that wanted one advisory lock, and held nothing, got 40P01 as a checker's machine went down. The judge had no rule for that yet, and now has.
  `locks/sessions_that_share_one_advisory_lock_get_no_deadlock.py`.
- **i. The recorder was wrong.** It hung up on two `ALTER TABLE`s after 40 s, of which their own gateway had been frozen or deaf for 37. In `outages` a client now waits
  those 37 s longer. Whether the two would have been answered is not known.
- **j.** No commit for 1.29 s, with the processors saturated and a build running on the other cores. Stalls of 0.6 s and more came at multiples of 10 s, as in run 5, and B10 held only just, at 0.99 s.
  Old snapshots alone cause them: `cluster/saving_an_old_snapshot_stops_no_commits.py`.
- **k. New.** A replaced machine woke behind a partition. At the heal it and its successor both stopped, and the successor's directory was refused from then on.
  The clients of that gateway never finished, so the judge said that it could not tell about the rest. `cluster/a_replaced_machine_that_wakes_up_leaves_its_successor_running.py`.

# On 95cb781

Thirteen complete runs of `check`: **340 faults and 4,317,510 operations. No acknowledged commit was lost, and no read was stale, torn or out of order.**
Five promises of the documents were broken (D6, D8, D26, D27, D40). Two more (B6, D35) are broken by reproductions, though not in these records.

The runs had eight cores to themselves, 73 to 87% busy at the median. The disk and memory were shared with other heavy work, so runs 6, 7, 8, 10 and 15 kept
their data in memory. All 51 planted breaches were found.

## Each promise

| id | promise | rules applied | breaches | verdict |
|---|---|--:|--:|---|
| B2 | acknowledged commits survive | 1,049,656 | 0 | Held |
| B3 | no reader sees part of a transaction | 4,050,198 | 0 | Held |
| B4 | no lost update | 715,822 | 0 | Held |
| B5 | reads are fresh | 4,163,811 | 0 | Held |
| B6 | a read waits 2 s at most | 1,983,005 | 0 | Held in these records, at 2.38 s at most, but **broken** by a reproduction: see 6 |
| B7 | one order, with no gaps | 316,377 | 0 | Held |
| B8 | only retryable errors | 270,837 | 0 | Held |
| B9 | never half applied | 345,827 | 0 | Held |
| B10 | paused journals stall nothing | 4 | 2 | **Failed in run 5,** on a saturated host; held in run 13: see 7 |
| B11 | no abort storm on hot rows | 76,715 | 0 | Held |
| B12 | a slow subscriber harms nobody | 18 | 1 | **Failed in run 5** for a gap; held in run 13. No router passed 54 MiB: see 7 |
| B14 | right at 48 x 3 and 300 | 8 | 0 | Held |
| D1 | survives the restart of everything | 11 | 0 | Held |
| D2 | right under many faults at once | 54 | 0 | Held |
| D3 | right with empty and old disks | 27 | 0 | Held |
| D4 | never twice, never after failing | 1,041,629 | 0 | Held |
| D5 | pg_xact_status settles doubt | 15,101 | 0 | Held |
| D6 | gap under 1 s: kill or freeze | 171 | 7 | **Broken.** Runs 1, 3, 8, 10: see 1 below |
| D7 | gap under 1 s: cuts | 48 | 0 | Held |
| D8 | gap under 1 s: lost packets | 11 | 5 | **Broken.** Runs 1, 3, 8, 15: see 2 |
| D9 | recovers, and nothing hangs | 4,317,960 | 3 | Held, but for three statements of run 9 that were only slow: see 8 |
| D10 | no panic | 13 | 0 | Held |
| D11 | scales and restarts while serving | 308,929 | 0 | Held |
| D12 | gap under 1 s: a whole journal | 4 | 0 | Held |
| D20 | snapshot isolation | 2,666,712 | 0 | Held |
| D21 | preparing takes no snapshot | 92,913 | 0 | Held |
| D22 | the cache is never stale | 801,743 | 0 | Held |
| D23 | serializable | 39,047 | 0 | Held |
| D24 | counters are exact at their bounds | 329,553 | 0 | Held |
| D25 | a bump serialises | 76,424 | 0 | Held |
| D26 | row locks have one holder | 917,660 | 1 | **Broken.** Run 7: see 3 |
| D27 | only a fault takes a lock | 6,991 | 113 | **Broken.** Runs 5, 6, 7: see 4 |
| D28 | no deadlock in one order | 288,495 | 0 | Held |
| D29 | advisory locks have one holder | 48,316 | 0 | Held |
| D31 | checks and unique indexes | 264,737 | 0 | Held |
| D32 | foreign keys and sequences | 116,959 | 0 | Held |
| D33 | notifications | 333,632 | 0 | Held |
| D34 | large transactions are atomic | 3,954 | 0 | Held |
| D35 | large transactions commit | 441 | 3 | Held, but for run 9; **broken** by a reproduction: see 8 |
| D36 | lone statements need no retry | 267,367 | 0 | Held |
| D40 | an open snapshot stays readable | 616 | 0 | **Broken,** by a reproduction: see 5 |

Every other id of [PROMISES.md](../tests/promises/PROMISES.md) is **not checked** by this recorder. Reads during flurries are not timed, since any gateway may be the one that is paused.

## What was broken

Reproductions are in [`tests/bugs`](../tests/bugs).

1. **D6. Commits stop for as long as the switch of a machine with a seated checker is dead or frozen:** 4.19, 6.67, 6.95, 4.44 and 2.73 s, in faults of 2.9, 6.1, 6.9, 3.5 and 2.7 s.
   Reads go on. In two of these the fault was aimed at any switch, not the leader's. Killing or freezing the leader's *whole machine* gave no gap of a second. Reproduced by `cluster/commits_go_on_without_a_checkers_switch.py`.
   Run 3 also had gaps of 1.67 s (a sequencer's follower killed) and 2.68 s (the leader's machine restarted). They are **not explained**. That run had one of 3.68 s with no fault, so stalls of the shared disk are likely, but syncs were not yet being timed.
2. **D8. A checker's machine that loses a fifth of its packets stops commits** for 1.04 to 1.37 s at a time, in 5 of 11 such faults. `cluster/commits_go_around_a_machine_that_loses_packets.py`.
3. **D26. Two transactions held one row at once and both committed, with no fault,** during `scale`. One held it by `UPDATE` and the other by `FOR UPDATE`, writing nothing. No update was lost.
   `locks/an_update_that_has_lost_its_lock_does_not_commit.py`, which loses the lock by a stall.
4. **D27. Transactions that had only locked rows got 40001 with no fault:** 13 of 1,833 in run 6 and 85 of 1,192 in run 7, while no probe waited 0.3 s. So it is not overload, as docs/promises.md supposes.
   `locks/locks_outlast_a_shrinking_of_the_checkers.py`. The 15 of run 5 fell in the stalls of item 7.
5. **D40. A snapshot under half a minute old can never be read again once `scale` has removed storage.** Run 6 recorded two such timeouts before the judge had a rule for them. `cluster/an_open_snapshot_outlasts_scale.py`.
6. **B6.** The longest read was 2.38 s, on a machine that lost packets: over the promised 2 s, within the 0.5 s of allowance. No kill of a router gave a slow read. `outcomes/a_read_through_an_index_ends_within_two_seconds.py` shows over 3 s.
7. **B10 and B12, at 48 x 3 and 300.** Run 5 had gaps of 1.2 to 1.65 s, at multiples of 10 s and also before any pause, with the processors saturated. Run 13 is a control, not a repeat: it left out the clients that keep a snapshot open.
   Its longest gap was 0.19 s while journals paused (228 pauses in all), and 0.51 s with a subscriber frozen for 50 s. So the likely cause is that all 300 storage processes save an old snapshot at the same moment (`storage/src/holds.rs`),
   here on eight cores. Whether separate machines would notice is not known. `check wide` keeps those clients.
8. **D35.** In run 9 the recorder hung up on three 290 MB transactions after 40 s. That limit was the recorder's mistake, since bulk work rests beside a sale by design. It is now 400 s for them. The two that were let run committed, in 38 and 73 s.
   "Snapshot too old" did not show without a fault, and **290 MB was not tried under faults**. `schema/a_large_transaction_outlasts_a_move_of_the_checkers_seats.py` shows it.

## Every run

The recorder grew between runs. Clients with old snapshots came with run 4, and `scale:checkers` with run 7, so earlier seeds now deal other faults.

| run | `check …` | seed | faults | operations | broken |
|--:|---|--:|--:|--:|---|
| 1 | `--seconds 50` | 189235627 | 7 | 73,386 | D6, D8 |
| 2 | `--seconds 660` | 339342494 | 9 | | Not judged: a bug in the recorder ended it |
| 3 | the same | 339342494 | 115 | 853,550 | D6, D8 |
| 4 | `wide` | 886979971 | | | Did not start: a wrong flag |
| 5 | `wide --seconds 150 --slowness 4` | 83616074 | 3 | 85,000 | B10, B12, D27 |
| 6 | `scale --seconds 200`, then of all roles (now `--only scale:nothing,calm`) | 753393093 | 4 | 313,186 | D27 |
| 7 | `scale --seconds 150` | 113853316 | 39 | 194,078 | D26, D27 |
| 8 | `gaps --seconds 330` | 639775545 | 51 | 424,658 | D6, D8 |
| 9 | `large --seconds 150` | 257414428 | 0 | 191,945 | D9, D35, by the recorder's own limit |
| 10 | `--seconds 50` | 501768831 | 7 | 102,159 | D6 |
| 11 | `large --seconds 60` | 865043230 | 0 | 111,533 | none |
| 12 | `outages --seconds 300 --slowness 0.7 --tuning=--range-size=1` | 535433914 | 8 | 493,438 | none |
| 13 | `wide --seconds 120 --slowness 4 --without linger` | 89705126 | 3 | 86,308 | none |
| 14 | `--seconds 300 --slowness 0.1 --processes 4 --tuning=--range-size=1`, only flurries, flaps, restarts, lost disks and `scale` | 904206554 | 36 | 594,708 | none |
| 15 | `--seconds 500` | 71569141 | 67 | 793,561 | D8 |

## Two later runs, on an idle machine

These had all 32 cores and the disk to themselves, and are not counted above. With them there are 455 faults and 6,086,412 operations.

| run | `check …` | seed | faults | operations | broken |
|--:|---|--:|--:|--:|---|
| 16 | `--seconds 700` | 353915099 | 76 | 1,425,234 | D6 (6.75 and 6.97 s, the switch again), B6 |
| 17 | `scale --seconds 150` | 531739778 | 39 | 343,668 | D27 (77 of 1,188) |

B6: two reads were answered after 3.05 and 3.69 s, during a flurry of faults around a `scale`. The judge did not count their gateway among those
that the flurry could stop. That may be its mistake, and the record was not kept, so this is open.

## The project's own fault test

`tests/clients/with-drivers ledgerline faults run --rate 300 --continuous-backup --seconds 600`, once, with seed 3342797323159739667: 105 faults, 246,658 operations, and **"No promise was broken"**.
All 180,689 acknowledged commits of the sale were found, and 8 backups and 100,100 published transactions were checked. Its report says less than it seems to:

- It passes with commits stopped for 4.0 and 4.4 s (the leader's switch) and 4.4 s (the leader's machine losing power), since gaps never fail it.
- Its recorder began no operation during three stretches of 2.7 to 5.9 s, probably for the shared disk. So several of its other long gaps mean nothing, and the 55 reads of over 2.5 s in those stretches were excused.
  `check_read_time` excuses twice any time in which a gateway left a ping unanswered, even with no fault at that gateway. It would so also excuse a gateway that blocks itself.
