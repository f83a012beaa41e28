# A fourth record after 0.4.0

Three testers, models that wrote none of the code, tried e411ae9c for about 50 minutes each. Up to the last section, this page is in the words of the one that kept a record. Their tools are not in the repository.

12 runs, 1.35 million operations, about 300 faults (an episode counts as one). Eight cores, a shared real disk, private network namespaces.
**No fault or switch lost, doubled or half applied a commit. Two runs lost acknowledged writes to a migration (find 1).**

## The recorders

`check` is tests/promises/check, unchanged. `own` has the machines and faults of `check`, with my clients and judge.

- A sale by an ordinary role in two databases, one for each meaning of READ COMMITTED: blocks at three levels, a function, `DO` with commits, a writing `WITH`, pipelines and query strings; refunds, moves between partitions, a trigger and notifications.
- 25 kinds of migration that keep the meaning, on the sale's own tables. Five ways to take a guest's rights and give them back.
- Audits against an exact model: by one statement, a block, cursors, imported snapshots, a materialized view, a `TEMPLATE` copy and restores to a time.
- A chain of four-machine clusters, each the standby of the last. Faults hit both sides, also in `demote` and `promote`. Followers and those commands are killed. Dumps of both sides are compared at each switch. Some demotions are undone.

The judge caught 11 of 11 planted breaches. None was planted for the dumps, the seal, templates or restores. It judges no time limit but recovery.

## Runs

| run | command | seed | operations | faults | result |
|---|---|--:|--:|---|---|
| s1 | check --seconds 270 | 77101 | 385,181 | 34: those behind known bugs; kills, freezes, cuts, old, empty and foreign disks, replace, scale | **Failed** B6 (a) |
| s2 | check --model --seconds 200 | 77102 | 259,965 | 18: the same kinds, a kill of everything, a rolling restart | **Failed** D9, D33, D235: the recorder (b) |
| s3 | check blackouts --model --seconds 90 | 77103 | 186,184 | 18 losses of power and of unsynced writes, two in `scale` | Held |
| s4 | check damage --seconds 130 | 77104 | 142,401 | 14: crash loops, full and corrupt disks, stutter, put-back, force-rejoin | **Failed** B6 (c) |
| s5 | check copies --seconds 90 | 77105 | 77,399 | 10, beside backups, exports, imports and rows of 40 MB | **Failed** B6, D6, D39 (d) |
| s6 | check gaps --seconds 130 | 77106 | 171,357 | 22 single faults | **Failed** B6 (a). No gap over 0.5 s |
| o0 | own --seconds 15 --only calm --switches 1 --ddl-rest 0.2 | 77200 | 7,696 | 4 calm; 1 switch | Held, once my model was mended (e) |
| o1 | own --seconds 200 --switches 3 --ddl-rest 0.3 | 77201 | 44,220 | 53 of 14 kinds; 3 switches, 5 restores | Held (f) |
| o2 | own --seconds 150 --switches 1 --undo 0.25 --migrators 3 --ddl-rest 0.3 | 77202 | 20,807 | 31 of 13 kinds; 1 switch, 5 undos | **Failed: lost writes** (g) |
| o3 | own --seconds 150 --only calm,scale:checkers,restart:gateway,restart:checker,flap:gateway --migrators 3 --ddl-rest 0.1 --rest 0.15 | 77203 | 15,374 | 30 | **Failed: lost writes** (g, f) |
| o4 | own --seconds 150 --switches 3 --migrators 3 --lock 1 --ddl-rest 0.2 --restores 8 --only restart:everything,flurry,checkers-in-flurry,reset,kill:whole-sequencer,freeze:all-routers,isolate,flap,kill:gateway,put-back | 77204 | 23,769 | 36; 3 switches, 8 restores | Held |
| o5 | own --seconds 190 --migrators 4 --lock 1 --ddl-rest 0.1 --rest 0.1 --only freeze:gateway,isolate,deafen,mute,kill:all-checkers,flap:checker,restart:checker,flurry,empty-disk | 77205 | 19,638 | 35 | Held |

o4 and o5 avoid find 1 on purpose, by `LOCK TABLE`, so that it hides nothing else. o2 ran beside o3, and o4 beside o5. My probes shared the cores with s2, s3, s4, o1 to o3 and the start of s5.

## Failures and their causes

- (a) Four reads of 2.00 to 2.02 s, in 154,000, while the whole sequencer was frozen or a machine was cut off or replaced. Processors were 77 to 91% busy. Probably scheduling; not proved.
- (b) Three hangs and two listeners that "missed" notifications. All five connections were to 10.77.0.2 when `replace` took that machine away, so nothing ever closed them. Up to then the listeners had missed no sender (I left out those that rolled back to a savepoint), and afterwards they heard nothing. The model's judge takes such a socket for a live one. That is a flaw of tests/promises/model. I wrote no script for it.
- (c) One read of many tables took 2.21 s in `force-rejoin`, on shared cores. Like K27; not traced.
- (d) Reads of 2.08 and 2.09 s, a gap of 1.24 s, and a storage timeout with no fault, at 93 to 98% busy beside the large rows. A calm spell had a gap of 2.31 s. Like K26; not traced.
- (e) My model forgot that a refund takes its order's count of moves away. I mended the judge, and judged the same record again.
- (f) My client prepared a string of two statements (42601), so changes of rights stopped after about 160 s in o1, and 40 to 56 s in o3. Mended before o4.
- (g) Find 1: 393 and 312 wrong audits, and repeated counts of seats. Each time an unlocked copy-and-`TRUNCATE` overlapped another migration's swap of that table.
- Not counted: a few 42710, 42P07 and 42704 for migrations in s2, s3 and o3 to o5. They fit find 5, or my migrators racing each other; I did not trace each. `TEMPLATE` and `REINDEX` get 0A000 beside an unfinished build.

Probes with no faults: `mid_build.py` sent 266 statements beside online changes (180 ended within the build), and each matched a serial order.
`copy_matrix.py` ran 771 copying migrations beside a writer. 26 lost the write, all in the shapes of finds 2 and 3.

## Finds

| | class | script | promises | 0.4.0 |
|---|---|---|---|---|
| 1 | S1 | schema/concurrent_migrations::a_migration_loses_no_write_to_a_table_that_was_replaced_meanwhile | D118 | has it |
| 2 | S1 | schema/concurrent_migrations::a_swap_by_renaming_misses_no_reload_of_a_partition | D118 | has it |
| 3 | S1 | schema/concurrent_migrations::a_swap_by_renaming_misses_no_row_of_a_new_subpartition | D118 | has it |
| 4 | S2 | constraints/an_upsert_that_names_an_unfinished_constraint_adds_no_duplicate.py | D31, D50, D53, D276 | has it |
| 5 | S2 | schema/a_constraint_that_a_retry_finds_in_place_stays.py | D51, B8, the sense of D277 | has it |
| 6 | S2 | stored/a_dump_has_no_constraint_whose_statement_failed.py | D97, D51, D31 | has it |
| 7 | S5 | isolation/a_migration_in_one_query_gets_its_turn_at_read_committed.py | D36 | no: it commits, and loses such writes |
| 8 | S5 | locks/a_lock_that_is_unlocked_during_a_demotion_is_free_after_the_undo.py | D30, D233 | has it |

## Verdicts

- **Broken, with a script:** B8, D30, D31, D36, D50, D51, D53, D97, D118, D233, D276. Only D118 was also judged broken in a record. There its loss also fired my rules for B3, B4, B9, D26, D53 and D149, which held in all other runs.
- **Broken in a record, by time alone:** B6 (s1, s4, s5, s6), D6 and D39 (s5).
- **Accused wrongly in s2, and held elsewhere:** D9, D33, D235.
- **Held in every record of `check` that judged them,** and not broken by a script: B2 B3 B4 B5 B7 B9 B11 D1 D2 D3 D4 D5 D7 D8 D10 D11 D12 D17 D20 D21 D22 D23 D24 D25 D26 D27 D28 D29 D32 D34 D35 D37 D38 D40 D42 D52 D54 D55 D56 D57 D58 D59 D62 D70 D71 D72 D75 D76 D77 D78 D82 D90 D91 D92 D93 D94 D95 D96 D98 D99 D105 D109 D113 D114 D115 D116 D117 D120 D124 D128 D135 D136 D149 D150 D170 D171 D172 D173 D174 D184 D187 D189 D203 D206 D223 D236 D260 D274 D278 D287 D295 D360 D363. D203 was judged only in s2 and s3; see B6.
- **Held by my own judge:** B2 (no transaction's mark was lost) B5 B7 D1 D4 D5 D9 D10 D32 D33 D54 D55 D71 D82 D135 D156 D171 D172 D174 D175 D185 D190 D235 D290 D315 D354 D355 D357.

## What these records do not judge

- **A client cannot observe:** B1, B13, D15, D200, D201, D210 to D212, D218, and the promises about files, logs, metrics and alerts (such as D83, D85, D89, D181, D324 to D329, D400).
- **It takes more machines or data:** D202, D395, D402.
- **A record could, but I did not run them:** 48 journals and 300 stores (B10, B12, B14); zones and regions (D152, D350 to D352); long outages (D16, D104); slow disks and spares (D154, D178); transactions of over 255 MiB and staged loads under faults (D41); an unplanned promotion (D356); several old images at once (D146); upgrades.
- **Every other id has no verdict here.** Most are about single statements, limits, credentials, imports and operators' commands, and need tests of their own.

## Leads

- Under PostgreSQL's READ COMMITTED, lone foreign keys and indexes on small tables took 16 to 30 s, and checkouts up to 17 s (o4, o5: faults, other migrations, shared cores).
- `scale` took 117 s with no fault (s1), and a rolling restart 130 s (s2). Compare L18.
- Finds 2 and 3 may also show with a staged load into a partition, or a view swapped over a plain table that was truncated. Not tried.
- Find 8 may also show when an outage, and not a seal, fails the unlock's commit. Not tried.
- A demoted primary says `transaction_read_only = off` and `pg_is_in_recovery() = false`, so `target_session_attrs=read-write` would still choose it.

## The other two testers

**Upgrades.** Three rolling upgrades from 0.4.0 went forward, back and through `upgrade` under load, two of them with kills and pauses. About 27,900 checkouts showed no loss, and 21 restores to a time were right.
The nine finds are about SQL that 0.4.0 had stored, dumps, standbys of another version and `check-rows.sql`.

| promise | result |
|---|---|
| D140 | Held once, with all killed as six replicas became three. The page cache survived |
| D148 | The catalog was refused, and the newer binary served it again. The SQLSTATE was not kept |
| D395 | 308,746 commits with one reshape, no error and an exact sum. That the bucket was divided was not confirmed |
| D402 | The Helm drill passed twice. The image and the unit were not run |
| D350 | No verdict: the run was ended before a region was lost |
| D202 | Not tried, since it needs terabytes and many machines |

Its leads: `check-rows.sql` aborts on three databases of the SQL tests, and skips domains' checks and the indexes of materialized views. A table of 0.4.0 that is partitioned by `json` does not restore from a dump.
The dumps of five SQL tests did not reload cleanly, and were not compared with PostgreSQL's. One graceful restart in a mixed cluster lost a client's lock.

**Everyday applications.** About 30,000 generated statements gave PostgreSQL 18's rows, 198 serializable pairs had a serial order, and 5,273 commits beside 107 migrations balanced.
Of about 2,650 waiting pairs at PostgreSQL's READ COMMITTED, 27 differed, which gave its two finds. Four of those did not repeat, and five could not be judged.

Its leads: in 60 more pairs only PostgreSQL waited. `ATTACH PARTITION` tells `p > (0)::numeric` from `p > 0`. `DROP COLUMN IF EXISTS` of a missing column gets 55006 if a partition has pending triggers.

## Leads of the testers of that day's fixes

The first two now have marked tests, but for the 23505s.

- Of 1,522 waiting pairs at PostgreSQL's READ COMMITTED, nine differ from PostgreSQL 18 both before and after the fixes. In four, a `LATERAL` with `LIMIT 1` or `FOR UPDATE` gives other rows once the outer row has changed. A left join that loses two partners gives one null row and not two. A `MERGE` whose source row loses one of two partners inserts nothing. In three, only PostgreSQL gives 23505.
- A `MERGE` with a volatile condition still acts on a changed row for which it had no action.
- Cursors let go of some left-joined tables that PostgreSQL keeps.
- By reading, a damaged log's remnants are appended with the old commit index, which may matter if they hold two changes of membership.
- Wide holes in the files of all three stores could silence them all for a while.
