# A fifth record after 0.4.0

Three testers, models that wrote none of the code, tried b0ff4fa2 for 35 to 50 minutes each. Up to the last sections, this page is in the words of the one that kept a record. Their tools are not in the repository.

18 runs, about 2.2 million operations and about 240 faults (an episode counts as one), on eight cores, in private network namespaces.
**No acknowledged transaction was lost, doubled or half applied, and no read gave a wrong row.** Four runs broke limits of time. Two others had calls that got 40001 and had an effect.

## The recorders

- `check` is tests/promises/check, unchanged.
- `own` has its machines and faults, with my clients and judge. In two databases, one for each meaning of READ COMMITTED, single transactions combine row, table and advisory locks,
  `SKIP LOCKED` queues, routines, savepoints, moves between partitions, triggers, deltas and notifications. Beside them run procedures that commit, about 35 kinds of migration, and changes of rights and policies.
  The judge requires one order for versions, snapshots, notifications, jobs and real time, and exact final tables. **It caught 27 of 27 planted breaches.** None was planted for recovery, `verify` or panics.
- `toggles` switches 27 kinds of thing on and off while whole roles stall or die. Success must mean done, and 40001 not done. Nothing was planted for it.

## Runs

By chance, a1 has the seed of s1 in the fourth record, and so much the same faults. Data was in memory, except in a5, a11, o4, t1 and t2. My probes shared the cores during most runs up to o4, so late times there are only leads.

| run | command | seed | operations | faults | result |
|---|---|--:|--:|---|---|
| a1 | check | 77101 | 514,605 | 34: those behind known bugs; kills, freezes, cuts, old, empty and foreign disks, replace, scale | Held |
| a2 | check gaps --model | 77102 | 288,076 | 24 single faults | Held |
| a3 | check damage | 77103 | 286,450 | 15: corrupt and full disks, crash loops, stutter, put-back, maintenance | Held |
| a4 | check links | 77104 | 95,144 | 11: resets, narrow links | **Failed** B6 (a), D8 (b) |
| a5 | check blackouts --model | 77105 | 91,902 | 6 losses of unsynced writes | Held |
| a6 | check copies | 77106 | 91,575 | 10, beside backups, imports and rows of 40 MB | **Failed** B6, D6 (c) |
| a7 | check zones --slowness 2 | 77107 | 261,030 | 5: lost zones, slow disks | **Failed** B6 (d) |
| a8 | check wide --slowness 4 | 77108 | 98,687 | 3 spells of pauses, at 48 journals and 300 stores | Held |
| a9 | check outages --model | 77109 | 112,004 | 2 outages of 37 s | **Failed** B6 (d) |
| a10 | check scale | 77110 | 74,005 | 16 changes of checkers | Held |
| a11 | check large | 77111 | 57,444 | none | Held |
| o0 | own --only calm | 900 | 8,448 | none | Failed by my own mistakes (e) |
| o1 | own | 901 | 58,061 | 24, of all usual kinds | Held |
| o2 | own, more migrations | 902 | 47,409 | 16: flaps, resets, flurries, changes of checkers | Held |
| o3 | own, stores of 32 MB | 903 | 63,081 | 25: flurries, cuts, frozen roles, old and corrupt disks, put-back | Held |
| o4 | own --only blackout,flurry | 904 | 31,711 | 17 | Held |
| t1 | toggles | 1 | 2,622 | 12 | **Failed** D4 (find 1) |
| t2 | toggles | 2 | 11,133 | 17 | **Failed** D4 (find 2) |

## Failures and their causes

- (a) 16 reads of 2.02 to 2.10 s, all at the gateway behind the narrow link. Its answers to clients wait in the same queue of up to 200 ms, on top of the 1.95 s. So this is probably the recorder's doing, with find 8.
  A probe with that link full gave 2.01 to 2.08 s, against 1.96 to 2.01 s without.
- (b) Gaps of 1.01 and 1.62 s while the checker's machine had the narrow link. Probably find 3, which shows it with a shorter queue.
- (c) Reads of 2.02 and 2.07 s, and a gap of 1.68 s while a switch was frozen. The cores were 100% busy, with my probes too. **Not traced.**
  A backup, an export and a follower also failed once, with "the peer belongs to another cluster". By the times, they were started on the foreign disk's directory.
- (d) 10 and 11 reads of 2.00 to 2.09 s, at gateways that were cut off. Most such reads end at 1.95 s, and these are the tail. Probably find 8.
- (e) A column had the name of a routine's parameter, and `LOCK TABLE` was sent to a database that refuses it. The judge also accused two calls that the former failed after their first commit. I mended the clients.
- Not counted: one 42710 each in a2 and a9, for `ADD CONSTRAINT`. The recorder had already added that constraint.

## Finds

All are of class S5, and each has a control that holds.

| | script | promises | 0.4.0 |
|---|---|---|---|
| 1 | outcomes/a_setval_that_gets_40001_has_done_nothing.py | D4 | held twice |
| 2 | outcomes/a_slot_that_got_40001_can_be_created_again.py | D4, B8 | has it |
| 3 | cluster/commits_go_around_a_checker_behind_a_full_link.py | D8 | has it |
| 4 | locks/a_lock_that_is_unlocked_during_an_outage_is_free_after_it.py | D30, D233 | has it |
| 5 | locks/a_session_keeps_its_advisory_lock_through_a_pause_of_fourteen_seconds.py | D30 | has it |
| 6 | locks/a_try_for_an_advisory_lock_heeds_its_timeout_in_an_outage.py | D59, D114 | held twice |
| 7 | cluster/a_read_that_needs_a_second_transaction_ends_within_two_seconds.py | B6, D203 | has it |
| 8 | cluster/a_read_ends_within_two_seconds_on_a_busy_host.py | B6 | has it |

## Verdicts

- **Broken, with a script:** B6, B8, D4, D8, D30, D59, D114, D203, D233. D4 held for every transaction on rows.
- **Broken in a record, by time alone, and not traced:** D6.
- **Held in every record of `check` that judged them:** B2 B3 B4 B5 B7 B9 B10 B11 B12 B14 D1 D2 D3 D5 D7 D9 D10 D11 D12 D17 D20 to D29, D31 to D40, D42, D50 to D58, D62 D70 D71 D72 D75 D76 D77 D78 D82 D88, D90 to D96,
  D98 D99 D109 D113 D115 D116 D117 D120 D124 D128 D135 D136 D149 D150, D170 to D174, D184 D187 D189 D206 D223 D235 D236 D260 D274 D278 D287 D295 D360 D363.
- **Held by my own judge:** B2 B3 B4 B5 B7 B9 D1 D5 D9 D10 D20 D26 D29 D32 D33 D37 D56 D82 D90 D92 D118 D135 D150 D171 D172 D174 D185 D235 D290 D297 D315.

A known issue still breaks its promises, whatever held here.

## What this record does not judge

- **A client cannot observe:** B1, B13, D15, D200, D201, D210 to D212, D218, and the promises about files, logs, metrics and alerts.
- **It takes more machines or data:** D202, D395, D402.
- **A record could, but I did not run them:** staged loads under faults (D41), `force-rejoin` (D105), spares (D178), regions (D350), standbys (D156), several old images at once (D146), upgrades.
- **My judge** does not check `SERIALIZABLE` beyond snapshots, nor whether a 40001 was needed. Its clients avoid the known issue of an unlocked migration in one query at READ COMMITTED, but for o0.
- **Every other id has no verdict here.**

## Leads

- Under PostgreSQL's READ COMMITTED, writers beside three migrators stood still for up to 8 s with no fault (o2), among deadlocks. Compare K20.
- `scale` took 110 s with no fault (a1), draining one store. The recorder's long snapshots may hold it (D392).
- In outages, `LISTEN` and `pg_advisory_unlock` outlast `statement_timeout`, and a lone `SELECT pg_current_xact_id()` waits over 5 s. They may count as commits.
- A stall of storage and then of the routers also made `pg_replication_slots` late. That is probably find 7.

## The other two testers

**Clients and connectors.** About 44,000 commits and 70 slots under faults gave the feed no wrong row. In 38,000 transactions with cancels and timeouts, the replies, rows, notifications and feed agreed.
44,000 generated statements and 20 publications matched PostgreSQL. Its six finds are about the import, portals, a view's description and JDBC's calls, and all are in 0.4.0 too.

Its leads: `interval 'infinity'` gets 22007 and not 0A000. The largest `xid8`, sent in binary, prints as -1. `test_decoding` prints `bit` and domains otherwise than PostgreSQL. `DROP DATABASE` gets 55006 beside an inactive slot.
A following import showed wrong values until its cut-over after the source had swapped two columns' names, or dropped a column and added it again. It did not try Debezium, TLS or the importer under the cluster's faults.

**The operator's tools.** Two runs with faults and a switch lost none of 12,229 commits, and ten restores to a time were right. 81 schemas kept their dumps through an upgrade, a restore and a return to 0.4.0.
Of its six finds, the worst was our own: `upgrade` ran a function of a database's owner as the superuser.

Its leads: on a restored cluster, `restore --table` fails once an enum or its label has been renamed. It fails on an `aclitem` of a dropped role, and regroups a `tsquery`. `export` left out two tables, which by reading have no columns.
A login that a connection limit refuses is logged as one that succeeded too. A `NOINHERIT` owner of a database may create in `public`, unlike in PostgreSQL 15. Two restores of `pg_dumpall` logged an error of rights on one table, which was not traced.
