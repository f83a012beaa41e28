# A third record after 0.4.0

Three testers, models that wrote none of the code, tried babbbece for 30 to 60 minutes each. A fourth then took the promises that nobody had tried, on e2d23d00.
The tables are in their words, and their own tools are not in the repository.

## The record

Eight cores, data on a shared real disk. **No run lost, doubled or half applied a commit, or gave a wrong answer.** Most runs shared their cores with another, so times are weak evidence.

`check` is tests/promises/check. `own` is the same machines, with my clients, faults and judge. That judge checks outcomes and `pg_xact_status`,
list appends for cycles with real time, bounded deltas, locks, a sequence, notifications, tables against a model (old snapshots, TRUNCATE, rewrites), and in some runs a slot and two restores of a continuous backup.
It caught 8 of 8 planted breaches; none was planted for the slot or the restores. It judges no gaps. "Reshape" makes each `scale` move random roles, the sequencer too.
Only the course `blackouts` loses unsynced writes. Elsewhere a blackout is SIGKILL. A "fault" may be an episode of many blows.

### Finds (all S5; 0.4.0 has the first two too)

1. `outcomes/a_read_after_a_lock_fails_within_two_seconds.py`: 2.2 s (B6, D203, D207). First seen in r70.
2. `outcomes/a_query_of_a_function_waits_two_seconds_at_read_committed.py`: 5.0 s (B6, D203).
3. `tests/the_zones_course_waits_until_the_zone_has_its_roles_back.py`: the recorder's bug. Seen once for real (z); the script uses a stub.

### Runs

| run | course | seed | faults | operations | result, and cause |
|---|---|--:|--:|--:|---|
| f1 | check, the faults behind known bugs | 77106 | 12 | 251,906 | Held |
| z2 | check zones, alone | 77108 | 2 | 191,733 | Held; no gap over 0.5 s |
| r70 | check zones, 70 ms | 77101 | 4 | 76,586 | **Failed.** Gaps of 1.22 and 1.16 s (K28). Six late reads: 2.20 s is find 1; 2.25 s read six tables at an old snapshot (like K27); four of up to 2.04 s at a cut-off gateway, probably scheduling, since the limit leaves 50 ms |
| r30 | check zones, 30 ms, beside g1 to g3 | 77104 | 5 | 82,236 | **Failed** D27, D39, B11 (3 of 5), D8 (1.49 s). 1.5 s into the load, with no fault, checker n7's keys moved without their locks, as the log says. Starvation is likely, and not proved (compare K30) |
| r30c | its control: slow follower disks only | 77104 | 2 | 12,923 | No lost lock. **Failed** D8, 1.14 s, at 93% busy. The median commit took 0.35 s with or without the fault |
| o12 | own, the same with a light load | 77212 | 3 | 7,852 | Held. No transfer took over 0.51 s, so the slow disk alone makes no gap |
| copies | check copies | 77102 | 13 | 88,822 | Backups, restores, exports and imports held. **Failed** B6 (2.04 s), D6 (1.62 s), D27 (a storage timeout, and no lost lock), beside rows of 40 MB at over 90% busy (K26). Three commands met "another cluster": by their times, they began on the foreign disk. Three cut-overs were refused as unfinished or absent (K53) |
| wide | check wide, 48 x 3 and 300 | 77103 | 3 | 43,853 | B10, B12, B14 held. **Failed** D28's time: a deadlock ended rightly, after 5.9 s. Dozens of other transactions took 1.5 to 6 s just then, with no fault. Saturation is likely, and not proved |
| z | check zones --model, beside o9 and o10 | 77105 | 2 | 64,776 | **Failed** D152 (62 s): find 3. 52 reads took 2.0 to 2.32 s, the longest in that outage at 99% busy |
| out | check outages --model | 77107 | 3 | 145,710 | **Failed** B6: one read of 2.007 s at a deaf gateway, probably scheduling |
| o0 | own, calm | 77200 | 0 | 6,126 | Held |
| o1 | own: pauses, cuts, kills of stores, a wiped machine, each in `scale` | 77201 | 5 | 81,479 | My D40 rule fired 37 times. The snapshot that I traced was seconds old when the stores were killed, which the documents except |
| o2 | own, blackouts in `scale`, backup | 77202 | 3 | 71,891 | Held |
| o3 | own, reshape: pauses, cuts, flurries, wipes in `scale` | 77203 | 6 | 51,160 | Held |
| o4 | own, reshape, blackouts in `scale`, backup | 77204 | 6 | 38,633 | Held |
| o5 | own, reshape: kills of all, and wipes, in `scale` | 77205 | 9 | 41,651 | Held |
| o6 | own, blackouts, storms of interrupted `scale`s, backup | 77206 | 2 | 45,974 | **Failed** D75: the consumer lacked the last 8 s (893 commits). It was behind, and still receiving when my harness stopped. Why it was behind is not known |
| o10, o11 | as o6, without volumes; and with them, waiting for the consumer | 77206 | 1, 2 | 17,575; 66,446 | Held; the slot gave every commit |
| o7 | own: a machine away 30 s and then all killed; a storm | 77207 | 3 | not judged | **My mistake:** a machine started while I rewrote the cluster file, read it empty, and stayed off. The roll call waited for it. The first two faults had healed. I killed the run |
| o8 | own, 30 ms: flurries, flaps, old and empty disks, machines put back | 77208 | 19 | 18,336 | Held |
| o9 | own: corrupt and full disks, crash loops, put-back, force-rejoin, backup | 77209 | 17 | 40,594 | **Failed** B6: one read of 2.016 s, on shared cores |
| g1 to g3 | One machine frozen or killed in a random `scale` | 77301 to 77303 | 49 | not counted | Held; the longest gap was 0.38 s, with no error |

Three scripted probes timed about 800 reads of 14 shapes while whole roles were paused in turn. They gave finds 1 and 2.

### Verdicts

- **Broken, with a script:** B6, D203, D207.
- **Broken in a record, for time only:** D6, D8, D154 and D152 between regions (K28); D6 beside large rows (K26); D28 in `wide`.
- **Broken in a record, and not in its control:** D27, D39, B11 (r30). D27 also in `copies`.
- **Held in every record of `check` that judged them:** B2, B3, B4, B5, B7, B8, B9, B10, B12, B14, D1, D2, D3, D4, D5, D7, D9, D10, D11, D20, D21, D22, D23, D24, D25, D26, D29, D30, D31, D32, D33, D34, D35, D36, D37, D38, D40, D42, D50, D51, D52, D53, D54, D55, D56, D57, D58, D59, D62, D70, D71, D72, D75, D76, D77, D78, D82, D90, D91, D92, D93, D94, D95, D96, D98, D99, D109, D114, D115, D116, D120, D135, D136, D149, D150, D170, D171, D172, D173, D174.
- **Held by my own judge:** B2 to B5, B7 to B9, D1 to D5, D9, D10, D20, D23, D24 (never past the bound), D26, D29, D32 (sequences), D33, D70, D71, D75 (but see o6), D76, D106 (it can be run again, and ends), D135, D149, D150, D190 (`backup --follow` never ended), D206, D235, D338, D393.
- No other promise was judged. The known losses from several old images at once, and from a standby, were not tried.

### Leads

- **Slow `scale` (K52, L18):** in o1 and o2 a store drained until 60 s after a long snapshot had ended, which is the documented lease. It also took 65 s or more in runs whose snapshots were meant to last half a second; those were not traced.
- A `status` that hears nobody for a second calls a serving cluster wholly silent, and names no single point (twice in z, over TLS on saturated cores).
- An uncontended `FOR SHARE` failed after 3.2 to 3.4 s when two roles stalled in turn, at both levels. No script.
- A slot's consumer made no progress for about 30 s in o9, through `force-rejoin` and a put-back. See also o6.

## Routines, sequences and text search

| id | what | outcome |
|---|---|---|
| D97, D254 | 26 schemas with triggers, routines, sequences, configurations and materialized views, dumped and restored here and on PostgreSQL | **Broken:** the three scripts in `stored/` |
| D32 | Identities restarted, retyped and migrated from `serial`; default and cached sequences under faults | **Broken:** `stored/a_serial_column_that_becomes_an_identity…`. Held under faults |
| D282, D58, D90 | `ON COMMIT`, `DISCARD`, namesakes and savepoints; a gateway paused for up to 75 s; `scale`; a rolling restart; another session's `DROP … CASCADE` | **Broken:** `transactions/a_temporary_table_hides…`, and a case in `queries/rare_calls…`. The rest held |
| D296 | Several hundred statements of PL/pgSQL and SQL routines against PostgreSQL 15 and 18 | **Broken:** `queries/create_table_as…`, `found_and_row_count…`, `a_handler…`, `a_function_with_a_default…`, `rare_calls…` |
| D297 | Triggers with upserts, `MERGE`, `COPY`, cascades, partitions, views and generated columns | **Broken:** `queries/a_write_to_a_transition_table…`, `the_vector_trigger…` |
| D151 | Random calls of search functions; configurations and search paths | **Broken:** `queries/the_default_search_configuration…`, `the_vector_trigger…`. The functions held |
| D224 | Triggers that update a row which has changed, from `INSERT`, `COPY`, `TRUNCATE` and the commit | **Broken** for `COPY`: `isolation/a_copy_whose_trigger…` |
| D50 | 53,430 random calls on JSON, arrays, ranges, dates and search; a stateful fuzzer (15,020 steps in its last run) | Small differences beside the finds above: arrays of two dimensions as JSON paths, zones beyond 24 h, a few error codes |
| D245, D184 | Writes through layered views with check options | Held, but for a column `n::bigint` (`queries/rare_calls…`) |
| D266 | A mapping altered beside an open writer, and beside an index build in both orders | Held. Dumps of configurations are broken (D97) |
| D300 | 480 pairs of a trigger's change and a kind of write, at two gateways, under both meanings of READ COMMITTED | Held |
| D20, D23 | 330 cases of reading by temporary table, materialized view, GIN, handler, trigger or cursor, beside a rival | Held |
| D33, D56, D173, D273 | Nine clients with triggers, procedures, temporary tables and notifications at three gateways: two runs of 20 s, two of 70 s with 45 kills and pauses | Held |
| D174, D292 | Refreshes in those runs; rival refreshes; a refresh of 290 MB with a savepoint; each kind of write to the view | Held |
| D235 | A listener's gateway paused for 5, 25 and 75 s; `scale` and a rolling restart | Held: all heard, or a prefix and then 57P01 |
| D236 | A listener in another database, and one in an open transaction | Held |
| D55, D249 | Prepared statements across another gateway's changes of columns, enums, domains and partitions. Not their time literals | Held |
| D248 | `xmax` in upserts, also with triggers | Held |
| D149, D265 | 2,500 random GIN searches among updates and savepoints. Answers only, no `EXPLAIN` | Held. At a threshold of 0, only PostgreSQL's index leaves rows out |
| D257, D283, D287 | 2,700 queries around changes of clock in six zones, by index and by range and hash partitions. Answers only | 37 differed. In the 25 that I read, PostgreSQL failed with XX000 or missed rows in a skipped hour |
| D264, D301 | Two open transactions with the same word, and the same counter in a function | Held |
| D293 | `nextval` and `pg_sequences` beside an open `ALTER SEQUENCE`, also rolled back to a savepoint | Held |
| D294 | All checkers killed, once | Held: 29 numbers skipped |
| D295 | `setval` while a gateway with a block was frozen, once | Held |
| D302 | Standard bodies under another time zone and a temporary namesake, and dumped | Held, unless the body names a configuration (D97) |
| D303 | A routine full of side effects, checked. Not whether the list is complete | Held: nothing changed |
| D307 | A savepoint around a refresh of 290 MB | Held |
| D253, D267, D268 | A few calls of each extension; GiST, hash and BRIN made and dumped; `citext` in keys and routines | Held. A dump drops `siglen` |

Leads: a workload of triggers made 7 transactions a second by default, and 27 at PostgreSQL's READ COMMITTED (not traced). `ON CONFLICT (id)` with a variable `id` takes the column, where PostgreSQL fails. A dump drops a GiST index's `siglen`, which has no effect here.

## Operation and limits

| id | what | outcome |
|---|---|---|
| D3, D385 | Old images and old directories, after many scales | **Broken** (S4): cluster/a_machine_that_knows_no_living_node… |
| B2, B5, D1, D11, D93, D106, D388 | Six runs of random runbook procedures beside a checked writer, two with zones | No wrong read, and `verify` always agreed. Two reached the final audit: no loss. Three stopped at the find above, one because a new machine never started (probably my harness, which rewrote the cluster file just then; its log is lost) |
| D16 | A dead machine is rebuilt | Held, but **broken** (S4) with adjacent ports: operate/a_new_process_gets_no_port… |
| D17, D138 | 126 damages of one stopped machine's files: flipped, zeroed, emptied, deleted | Held |
| D18, D7 | `status` under five partial partitions | Held |
| D80, D330 | An empty file `password` | **Broken** (S3): access/an_empty_file_is_no_password |
| D84, D333 | Revocation with openssl's lists | The plain case held. **Broken** twice (S3): access/a_revoked_intermediate…, access/a_revocation_counts… |
| D88 | Maintenance for a minute; across a full restart | Held: healthy 91 s after the death |
| D89 | The alerts' metrics, without Prometheus | **Broken** twice (S5): operate/forgotten_commits…, operate/every_slow_commit… |
| D108, D9 | Index builds, rewrites, copies, loads and a shrink on small disks; deletes and drops when full | Held with one store to a disk. **Broken** (S4) on shared disks: storage/a_load_does_not_overrun… |
| D181, D324 | Logins in the audit log | SQL held. The console: **broken** (S5), access/a_login_at_the_console_is_audited |
| D182 | All certificates expire and are renewed; a renewal without the name | Held |
| D204, D207, D208, D153, D214 | Paused sequencers, replicas of a range, routers of a shard | Held. Lead: one update got 40001 only after 11 s |
| D209 | Replicas restart while another machine is down | Held |
| D311 | 21 ways to reset a limit, 10 to outlast it | Held |
| D327 | JSON log when a process cannot start | **Broken** (S5): access/a_process_that_cannot_start_logs_json |
| D328, D329 | 20 statements at three levels | Held, but for a lead: a statement of 3 KB with `password` only in a comment logs its parameters |
| D332, D335 | No certificate, or one without the name, at a node, a switch and the console | Held |
| D336 | `chmod -R a+rX`, then a start | Held for the top level. Mode 711 not tried |
| D337, D62 | 20 logins at once at two gateways, limit 3; an idle socket | Never over the limit, once only 1 got in. Closed at 20.0 s |
| D352, D384 | 1,500 random plans, judged by their warnings and gateways only | No zone was fatal but for a lone gateway. One plan had uneven gateways, with a zone of one host |
| D386, D387 | Another host's or cluster's directory; `init` beside a running cluster | Held |
| D390 | Copies of all stopped machines | Held. Giving up commits not tried |
| D393, D397 | A snapshot and a slot for 7 minutes | Held. The warning for disks not judged |
| D396 | `/health` with one and two sequencers paused; a quiet log | Held |
| D399 | Two gateways, failures, rights, portals | **Broken** (S5): operate/a_fetch_is_counted… `trace` not tried |
| D400 | Each name in metrics.md; some counters' meanings | 33 names are absent in a quiet cluster, seemingly until their event. **Broken**: operate/every_slow_commit… |
| D401 | 12 requests at the balancer's port | Held. HAProxy not run |

Leads: with one shard's routers paused, one update of twelve failed only after 11 s. A truncated list of revocations voids the valid one before it, with a warning. A statement with `password` only in a comment logs its parameters.

## The promises that were left

| id | what | outcome |
|---|---|---|
| B1 | Stopped the log writers of two of a journal's three replicas for 3 s, with and without the leader | Held: no acknowledgement until they went on. A missing sync cannot be seen here |
| B13 | 1,382 two-row commits over six stores and two journals | Held by the metrics: 1,384 appends |
| D61 | 400 readers, beside a transaction under way | Partly tried: 2,045 admission waits, none over 0.44 s, and the open one committed. No refusal was reached |
| D100 | Owner, and a role with CREATEDB, set and reset the setting; looked at another database | Held |
| D112 | `make` on a clean machine | not tried: I may build nothing. `ledgerline demo` alone passed |
| D137 | Filled the disks of all three machines (logs and stores) under writers | Held for ENOSPC: 3,002 acknowledged rows there, 1,095 refused ones absent. No EIO or failed sync was made |
| D140 | Loss of power as extra replicas go | not tried: no way to drop unflushed pages here |
| D145 | Default class and two named classes, for 24 types | Held, as PG |
| D148 | Undecodable catalog object | not tried: I know no user's interface that makes one |
| D183 | A committed and an aborted id of the primary, on the promoted standby and after the way back | Held: NULL |
| D186 | 58 statements of a CREATEROLE role | Held, as PG. RENAME and COMMENT of a role get 0A000 |
| D189 | 2,500 random short statements, lowering on and off | Held |
| D200 | Grew to 2 journals and 6 stores, and read the counters | Held for gateways, journals and stores. Checkers, routers and throughput not measured |
| D201 | Counted appends of two journals | Both used (883, 501). "Least busy" not judged: K33 |
| D202 | 3 TB, 1,000 machines | not tried: 6 GB and three cores |
| D203 | Sequencer stopped 1.3 s and storage throughout, just after a change of schema | Held: 40001 at 1.95 s |
| D205 | Rows of 0.3 to 4 MB over links of 1.5 to 8 Mbit/s with no drops | **Broken** at 2 Mbit/s: outcomes/a_read_outlasts_a_link_of_two_megabits_that_drops_nothing.py |
| D206 | Seven commits with the sequencer stopped: SET, SET LOCAL, temporary table, held cursor and others | Held |
| D210 | Paused the sequencer's leader, all its replicas, and a journal's leader, under inserts | Held for clients: no error, exact count. The metric of void attempts was not read |
| D211 | Paused and killed two machines' switches | Held: no error, 0.32 s at most |
| D212 | Paused checkers and routers | Held: 0.24 s and 0.03 s |
| D213 | 30 kinds of statement at a gateway cut off by nft | Held: 40001, changes of schema after 20 to 22 s. Three that need no network succeeded |
| D215 | As D137, for 25 s | Held: only 40001, healthy 30 s after room came, `verify` clean |
| D216 | 400 writers of one row, then 400 readers, beside a login, a read and a write | Held. No crowd of logins |
| D217 | Left a result of 20 MB unread for 131 s | Held |
| D219 | SET, SHOW, PREPARE, LOCK, EXPLAIN and others first, at two levels and as two roles | Held |
| D220 | Conflicts' details, and NOWAIT afterwards | Held. The delay in a storm was not reached |
| D221 | Six raw pipelines with Flush and a savepoint, beside a rival | Held. Lead: after one early Flush of `SELECT 1`, it gets 40001 and no retry |
| D222 | Ten pipelines with cursors, PREPARE, setval, a dropped slot and a signal | Held |
| D225 | Races for a unique value and a primary key | Held |
| D227 | 13 forms of update, EXPLAIN and a rival's NOWAIT | Held. `m + 1.5` on a bare numeric 9 shows `Deltas:` but locks |
| D228 | Contested read and write, then NOWAIT, SKIP LOCKED and waits | Held: 0.6 s, 0.26 s. No predicted write |
| D229 | FOR SHARE and UPDATE of 2.2 million rows | Held: 54000; sampled rows all locked |
| D230 | 25 changes beside ACCESS SHARE, at both levels, as PG | **Broken** for partitions and views: locks/table_locks::access_share_holds_up_a_change_of_a_partition_and_of_a_views_table |
| D231 | A writer that sat through 800,000 changed keys | Held. Ranges and moved keys not tried |
| D232 | Eight transactions through 2.2 million changes, seven with a real rival | Held: one commit, seven 40001 |
| D233 | 16 sequences of locks, errors and rollbacks, and a 40001 | Held, as PG |
| D234 | Paused the holders' gateway until the locks passed | Held: 55000. A commit that was open got 40001, and the next 55000 |
| D237 | Imported in the same and another database, and after the exporter's end | Held. The last gives 22023, and 42704 in PG 18 |
| D238 | Eight ways to set it for a role or session | Held |
| D239 | An old session's keys, parent and table beside a new one; also after turning it off | Held |
| D241 | 16 ways to write beside SHARE mode, both orders | Held, as PG |
| D242 | Eight clients drained a counter, in blocks and alone | Held: exactly 300, no 40001 |
| D243 | 15,000 writes, open through 2.2 million changes | Held |
| D244 | 18 missing features | Held |
| D255 | Unknown names, and all of PG 18's planner settings | **Broken**, mildly: catalog/options_and_settings::every_setting_of_the_planner_is_accepted. 42602 held |
| D256 | Prepared on an empty table, then 40,000 skewed rows | Held, by time and one plan. Not in a routine |
| D262 | EXPLAIN ANALYZE as JSON | Held |
| D270 | Six types, four constraints, two levels | Held, as PG |
| D271 | The same with equal keys spelt differently | Held, as PG |
| D272 | Added both kinds beside a rival, in four orders, at both levels | Held |
| D275 | Six uses by six changes | Held. Nearby, D280 is **broken**: schema/concurrent_migrations::a_change_that_does_nothing_at_its_snapshot_meets_its_rival |
| D276 | Six lone changes of 60,000 rows beside three writers | Held: no error, index equals scan. "Obey at once" not probed |
| D277 | Killed the builder's gateway in a unique index and a check | Held: 40001 until removed after 25 s, then a whole index |
| D281 | DROP DATABASE with and without FORCE | Held: 5.11 s, 0.02 s |
| D289 | ON ONLY, two builds and attaches, beside writers | Held |
| D305 | Loads of 180, 50 and 50 MB into one table at once | Held |
| D309 | Reads straight after commits of 19 and 280 MB | Held, indirectly: 0.28 s at most |
| D315 | REVOKE inside six kinds of routine or query, and under an imported snapshot | Held. Nearby, D82 is **broken**: privileges/revokes_in_open_transactions::a_revoke_takes_a_right_that_is_newer_than_its_snapshot |
| D316 | REVOKE with a paused gateway | Held: 0.51 s |
| D317 | 14 changes before the loss, 10 after it, and SET ROLE | **Broken as worded** if the loss comes before COMMIT: privileges/revokes_in_open_transactions::a_change_of_schema_does_not_commit_after_its_role_has_lost_a_right. The rest held |
| D318 | NOREPLICATION, NOSUPERUSER and DROP ROLE under a stream | Held: no later row |
| D319 | Five views; an extension in an own and another's schema | Held. It also needs CREATE on the database |
| D322 | pg_dump and COPY FROM under a policy | Held |
| D339 | Three full backups to one directory, two to a mock bucket, two followers, one paused | Held. The full ones all succeed with one snapshot; one of two followers ends |
| D343 | Restored into five stores with other credentials, with and without ALTER ROLE | Held |
| D344 | Times before, after, and in gaps by kill and by pause; epochs in a gap | Held |
| D345 | Parts killed and run again, a changed number of parts, a late part | Held: same checksum |
| D350 | Regions 70 ms apart | not tried: a known issue (K28), and its times cannot be judged on three cores |
| D354 | pg_dumpall of primary and promoted standby | Held after `demote`; sequences only skip ahead. No abrupt loss of the primary |
| D358 | A drill beside writers and the real standby | Held |
| D359 | Emptied the old primary and switched back under writers | Held |
| D364 | 77 MB with `--slot-disk 8` | `lost` and 55000 held. Lead: `storage_row_log_bytes` was still 58 MB just then. 24 hours not tried |
| D365 | Four kinds of earlier change | Held: only the swap stopped it |
| D366 | 280 MB into a table with rows, with an update and deletes, by test_decoding | Held: exactly 28,004 changes |
| D367 | Import beside a writer, killed and run again | It finished, and its own comparison agreed. My own check failed on an unfilled materialized view, so no independent verdict |
| D372 | Five definer or closed routines, during and after the import | Held |
| D376 | 25 statements of a superuser on the closed source, and after opening | Held for rows and sequences. REFRESH MATERIALIZED VIEW passes, and CREATE TABLE with `session_replication_role = replica` |
| D380 | One of three machines of format 7 on the new binary, and back | Held: only the lock file's time changed |
| D382 | scripts/upgrade-drill from 0.4.0 | Held: no failed request. The warning of `status` was not looked at |
| D383 | The same | Held. No silent process |
| D392 | Two old snapshots through growing and shrinking | Held |
| D394 | A replica of the sequencer with syncs of a second | Held: moved after 30.3 s. No starved machine |
| D395 | A hot bucket | not tried: it needs 10,000 requests a second |
| D402 | Unit, image and chart | not tried: no helm, I may build nothing, and the machine's services are not mine |

Leads: one early Flush seems to cost a pipeline its retry. The row log had 58 MB under `--slot-disk 8`, just after its slot was lost. An import's closed source allows `REFRESH MATERIALIZED VIEW`, and `CREATE TABLE` under `session_replication_role = replica`.

## Leads of those who tried to break the fixes

- With several clusters on two cores, a rewrite beside slow commits got 40001 in 6 of 14 runs, and on 0.4.0 in none of 10. Not traced.
- Creating 3,000 temporary functions took 16.6 s on 637ade83, and 12.4 s on 0.4.0, in one run each. Both grow with the square. A new test's case with 12,000 never finished, and was dropped, so small constants in very many routines have no test.
- A scan of 66 MB now gets 40001 after two stalls of 1.4 s, where 0.4.0 answered late.
- A change of schema that does nothing moves a snapshot at which nothing has been read.
- To lock a view of `ONLY` a partitioned table keeps its partitions from being truncated.
