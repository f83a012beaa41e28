# What became of the known bugs of 0.4.0

A model that read 0.4.0's documents and history listed the bugs that it knew of without a test (K), the testers' leads (L), and the tests that had been eased (T).
Rows that speak of a probe are in the words of another model, which tried them on 4663694d, on three cores of a busy machine. Its probes are not in the repository. Tests are in `tests/bugs`.

It also listed the manual's caveats that allow a loss, a wrong answer or a leak (C), and the documents that contradict each other or the requirements (X).
"Stands" means that the behaviour is unchanged, and is judged to break no promise, for the reason given. Those judgements are a model's, by reading.

| id | outcome | where, or what was run |
|---|---|---|
| K1 | fixed | [The roll call](the-roll-call.md) |
| K2 | fixed | [Commits on later images of the journals were dropped in silence](bugs/later-journals-were-dropped-in-silence.md), and [so was the last second](bugs/barely-later-journals-were-dropped-in-silence.md) |
| K3 | fixed | [A journal filled its lost positions again, and nobody noticed](bugs/a-journal-filled-its-lost-positions-again.md), [A new router streamed a second history to a store of the first](bugs/a-new-router-mixed-two-histories.md), [A refilled journal went unnoticed once all routers had restarted](bugs/a-refilled-journal-outlasted-its-witnesses.md) |
| K4 | fixed | [`force-rejoin` trusted disks that nobody could judge](bugs/force-rejoin-trusted-an-image.md) |
| K5 | partly fixed | [A fence took sound rows whose keys were long](bugs/a-fence-took-sound-rows-with-long-keys.md), [Three damaged manifests needed a backup](bugs/three-damaged-manifests-needed-a-backup.md). [Damaged logs were not joined](bugs/damaged-logs-were-not-joined.md), of which one case is still marked |
| K6 | fixed | [A manifest's lost end passed for a torn one](bugs/a-manifests-lost-end-passed-for-a-torn-one.md), [Opening a store deleted the files that its manifest did not list](bugs/opening-a-store-deleted-unlisted-files.md) |
| K7 | fixed | `backup/a_continuous_backup_does_not_join_two_histories.py` (holds now) (S1). The spreading topology: not tried |
| K8 | shown | `backup/a_primary_that_is_cut_off_from_its_backup_takes_no_commit_after_a_promotion.py` (marked). [Why it stays](fencing-an-old-primary.md) |
| K9 | fixed | [The first superuser's login lacked its defaults](bugs/a-login-lacked-its-defaults.md) |
| K10 | partly tried | The 264 statements were never recorded. [154 from like scripts](what-differs-in-the-regression-scripts.md) show no wrong value |
| K11 | fixed | [Equal text queries fell into several groups](bugs/equal-text-queries-fell-into-several-groups.md), [An INSERT that had waited copied newer rows](bugs/an-insert-that-waited-copied-newer-rows.md). No role can be renamed (0A000), so the `aclitem` could not be made stale. `SET LOGGED` was not tried |
| K12 | fixed | [A count told a revoked value](bugs/a-count-told-a-revoked-value.md). [So did the time of a refusal](bugs/the-time-of-a-refusal-told-a-revoked-value.md) |
| K13 | fixed | [An import kept rights that its source had revoked](bugs/an-import-kept-rights-that-its-source-had-revoked.md), [An import gave a role's rights to any namesake](bugs/an-import-gave-a-roles-rights-to-any-namesake.md) |
| K14 | fixed | `access/a_revoked_key_loses_its_open_connections.py` (holds now), `access/a_console_that_cannot_read_takes_no_retired_password.py` (holds now). Certificates end in the year 4096 (openssl; no test). A stranger at the nodes' ports: not tried |
| K15 | holds on one machine | [A sale after a load stalled](bugs/a-sale-after-a-load-stalled.md) |
| K16 | fixed | `storage/a_store_keeps_to_its_memory_during_a_load.py` (holds now) |
| K17 | shown | `cluster/a_cluster_starts_after_a_loss_of_power_without_one_machine.py` (marked) |
| K18 | partly fixed | `cluster/a_dead_replica_is_replaced_just_after_a_log_has_left_a_slow_disk.py` (holds now) |
| K19 | fixed | [Rows were taken until every store died](bugs/rows-were-taken-until-every-store-died.md) |
| K20 | partly fixed | [A deadlock of 65 transactions was never found](bugs/a-long-deadlock-was-never-found.md). The rate of such a crowd was not measured again |
| K21 | not reproduced | A probe, once: 8 gateways, 6 stores and 240 clients on three cores for 30 s. 25,050 statements with no error, the longest 1.8 s. `scale` took 1.7 s, and the sum was exact. Smaller than run 148 |
| K22 | not reproduced | A probe: 321 changes of schema before `upgrade` (nesting up to 990, types 140 deep, many mended features), read after a restart and by 0.4.0. No XX001. No catalog row was forged. Aside: 0.4.0 then cannot dump a column called `system_user` |
| K23 | shown, no test | A probe, once: one EIO on a read stops that store. It restarts, no row is lost, and `verify` agrees. The runbook says just that, so I wrote no test. ext4, and a repair at size: not tried |
| K24 | not reproduced | Only the scans. A probe, once: 150 clients scanned 100,000 rows for 20 s. 646 answers and 107 of 40001, and every client had an answer. The four other ways: not tried |
| K25 | shown | `backup/an_upgrade_that_fails_shuts_no_machine_out.py` (marked) (0.4.0 is its old binary). Five rolling upgrades from 0.4.0 under writes lost none of 2,624 commits (a probe) |
| K26 | fixed | [Reads waited beside huge commits](bugs/reads-waited-beside-huge-commits.md) |
| K27 | partly fixed | `outcomes/one_scan_of_a_few_long_rows_ends_within_two_seconds.py` ([fixed for stalls of a second](bugs/a-few-long-rows-made-a-read-long.md)) |
| K28 | shown | `cluster/a_lost_region_gives_no_gap_of_a_second.py` (marked). The stores: [A store in another region caught up too slowly](bugs/a-distant-store-caught-up-too-slowly.md) |
| K29 | not reproduced | No gap of a second after one fault in [two](a-record-after-the-first-fixes.md) [records](a-second-record-after-0.4.0.md) with 244 faults, on at most nine machines |
| K30 | fixed | `locks/many_row_locks_outlast_a_scale.py` ([fixed since](bugs/many-long-keys-are-lost-in-a-hand-over.md)): 50,000 locks, with the cluster on one core. On three idle cores 20,000 and 100,000 locks outlasted 18 of 18 changes |
| K31 | fixed | `locks/a_slow_lone_serializable_transaction_outlasts_a_scale.py` (holds now). Four kinds of slow writer at the default level, and 3,000 and 9,000 writes at READ COMMITTED, outlasted 4 of 4 changes (a probe) |
| K32 | partly fixed | [A router held each large commit twice](bugs/a-router-held-large-commits-twice.md). One commit of 245 MB is still marked |
| K33 | a stated miss | It is speed work |
| K34 | stands, and shown | Two stalls of a gateway are a fault, which D27 lets take a lock. A gateway that is cut off for 20 s is the load's own, which D41 excepts. D129 allows the refusal of a swap. The regions' gaps are K28 |
| K35 | fixed | [A lost message made reads wait for a paused leader](bugs/a-lost-message-made-reads-wait-for-a-paused-leader.md), [Snapshots did not ask a voter that was leaving](bugs/snapshots-did-not-ask-a-leaving-voter.md), [A change of voters made reads wait for a paused leader](bugs/a-change-of-voters-made-reads-wait-for-a-paused-leader.md) |
| K36 | fixed | [A row lock passed its partition's lock](bugs/a-row-lock-passed-its-partitions-lock.md), [Bookings a year apart met](bugs/bookings-a-year-apart-met.md). A restart still skips numbers |
| K37 | fixed | `import/the_imports_check_names_a_trigger_that_fails_on_the_data.py` (holds now) |
| K38 | partly fixed | `limits/an_index_on_many_partitions_holds_up_no_other_session.py` (holds now). No hour of hostile clients was run |
| K39 | partly fixed | The README lists the marked tests, and docs/promises.md calls no promise held that one of them breaks |
| K40 | not reproduced | A probe, once: 30 loads (8 and 80 MB) beside four kinds of write, with 10 kills of stores and routers. All ended, the longest in 5.3 s, each with the rows of a serial order. 1,151 and 25 deltas were exact, and `verify` agreed. No power cut |
| K41 | fixed | [Two starts from one image shared a generation](bugs/two-starts-shared-a-generation.md) |
| K42 | not tried | It needs terabytes |
| K43 | fixed | Each mutant now has a unit test: `a_batch_has_no_key_twice` and `a_cut_vouches_for_no_change_of_schema…` |
| K44 | not reproduced | A probe, once: EIO on the manifest's fdatasync at all three stores. Each stopped and came back, with 40 of 40 deltas and 3,000 rows; `verify` agreed. The importer's late commit now has `import/an_importer_outlasts_the_late_commit_of_one_that_was_killed.py` (holds now) (held once). Not tried: the supervisor's deletion, the sequences' rules, syncs of names, the lagging heir |
| K45 | not reproduced | A probe: 35 seeded scenes of my own against PostgreSQL, on overloaded cores. 30 agreed. In 4 the rival's COMMIT got 40001, and in 1 the waiter's ("a lock was lost"). No wrong row. On idle cores the first 32 of those seeds all agreed |
| K46 | fixed | `transactions/a_lone_block_that_changes_the_schema_skips_no_number.py` (holds now): holds, and fails on 0.4.0 (once each) |
| K47 | fixed | [Stored patterns heeded case after their column became citext](bugs/stored-patterns-heeded-case-on-citext.md) |
| K48 | shown | Testers have since found dozens of such pairs, each with its test. `check --model` now sends some |
| K49 | not reproduced | End of a probe: 510 rounds of five `current_schema()` calls around `pg_temp`, three clients at once. No NULL. With `pg_temp` first and no temporary table the answer is 0A000. `temp.sql` itself was not run |
| K50 | not reproduced | 24 recorded directories were opened and checked, eight at once on two cores that builds shared. All gave their answers at the first try |
| K51 | seen, no test | Again on a4888201, at a load average of 470: see [the failed runs](failed-runs-after-0.4.0.md) |
| K52 | seen, no test | `scale` took 115 s and about 140 s among faults, draining a store, as in L18. [Two later cases](a-third-record-after-0.4.0.md#leads) were the 60 s for which a store outlives a long snapshot. Others were not traced |
| K53 | not reproduced | `import/an_import_under_faults_ends_equal_or_refuses.py` (holds now), once on busy cores: 4 of 4 imports cut over. Run 160 itself was not repeated |
| K54 | not reproduced | `locks/a_lone_update_of_a_counter_outlasts_a_change_of_checkers.py` (holds now) held, in 384 s on busy cores. It runs `scale` 150 times, so six minutes need be no hang. TPC-C and the arrays: not tried |
| K55 | not reproduced | A probe: 60 starts in empty directories, five at once. All became ready |
| K56 | not tried |  |
| L1 | fixed | Journal/bugs/a-row-was-checked-from-after-its-read.md. `isolation/an_update_at_read_committed_loses_no_update_when_a_checker_is_killed.py` (holds now) held once. A probe: 720 takers of advisory locks (three kinds, three levels) over 10 kills and 10 pauses of the checker: no stale read, 31 got 40001. Regained locks in a large transaction: not tried |
| L2 | fixed | `transactions/a_woken_gateway_calls_no_live_snapshot_invalid.py` (holds now). The same symptom, from a woken importer with an old topology. A woken twin at the same address was not tried |
| L3 | fixed | [The planner panicked at a partition with its columns in another order](bugs/a-guess-mixed-up-a-partitions-columns.md) |
| L4 | fixed | `cursors/locking_cursors::a_failed_fetch_leaves_the_cursors_reads_in_force` (holds now): holds, and fails on 0.4.0 (once each). There the FETCH fails by a conflict. The journal says that a cancel takes the same path; I sent none |
| L5 | fixed | [A second update of an orphan passed](bugs/a-second-update-of-an-orphan-passed.md). An orphan that is updated after a rewrite still passes, and has no test |
| L6 | not reproduced | A probe: 2,222 tests of Django 5.2.20 in 20 modules (schema, migrations.test_operations, bulk_create, field_defaults, fixtures, backends, model_fields…), once. No violation of NOT NULL. 19 failed otherwise: 16 for 0A000 or no psycopg_pool, 1 with 40001, 1 "took too long to lock row", 1 for the order of a DISTINCT ON (`test_deep_distinct`; not compared with PostgreSQL). Not the whole suite |
| L7 | fixed | [A default kept its column's old precision](bugs/a-default-kept-its-columns-old-precision.md) |
| L8 | fixed | [An upsert skipped the triggers of generated columns](bugs/an-upsert-skipped-the-triggers-of-generated-columns.md) |
| L9 | fixed | [ROW_COUNT ignored an expression with a subquery](bugs/row-count-ignored-an-expressions-subquery.md), [A RANGE frame's edge moved back](bugs/a-range-frames-edge-moved-back.md) |
| L10 | fixed | [statement_timestamp() moved within a query string](bugs/statement-timestamp-moved-within-a-query-string.md), [A backslash in a login's options stayed](bugs/a-backslash-in-options-stayed.md), [Malformed binary parameters were taken](bugs/malformed-binary-parameters-were-taken.md) |
| L11 | partly tried | As K10 |
| L12 | fixed | [`LOCK` of a view asked for no right below it](bugs/locking-a-view-asked-for-no-right-below.md) |
| L13 | fixed | [An import left out roles in silence](bugs/an-import-left-out-roles-in-silence.md) |
| L14 | not reproduced | A probe, once: a store was paused through the DROP of 4 million rows and 300 MB of inserts. The longest gap of reads was 22 ms after it woke, and 21 before. Weak: nothing shows that it caught up by `changes_in`, and the lead had 16 million rows |
| L15 | fixed | `storage/a_repair_ends_although_the_peers_disks_are_slow.py` (holds now) (2 of 2, and once by a probe; needs strace). The log copier: not tried |
| L16 | not reproduced | A probe, once: one row with a key of 8 KB and 12,000 terms took stores of 256 MB to peaks of 193, 178 and 183 MB. Snapshots of gigabytes: not tried at that size |
| L17 | fixed for `restart` | [A planned restart ended snapshots](bugs/a-planned-restart-ended-snapshots.md) (2 of 2, and once by a probe). It needs no heavy writes. Three snapshots of about 79 s outlasted kills of the stores in turn under 5 MB/s of writes (a probe, once) |
| L18 | seen, no test | As K52 |
| L19 | not reproduced | A probe, once: 2,803 transactions beside 39 builds and drops of an index (three kinds), and 1,491 pipelines beside 337 `ALTER POLICY`. No error |
| L20 | not reproduced on idle cores | On saturated cores the DELETE of 24,000 keys of 8 KB timed out "waiting for a checker" 3 of 3 times (a probe). On idle ones a like DELETE committed (a probe, once). **Unexplained:** a probe (moves 1,600 keys of 4 KB beside one waiter; no fault, nothing else of mine running) once gave the waiter 40001 in 18 of 30 rounds, and the mover 40003 in 2. The messages were not kept; the machine's disk was busy. A second run, of 25 rounds, had no error |
| L21 | seen, no test | Reads failed after up to 2.109 s on saturated cores. On idle ones, with all stores frozen, they failed after 1.954 to 1.962 s |
| L22 | fixed | [A failed `REINDEX DATABASE` named no index](bugs/a-failed-reindex-named-no-index.md) (the dump's failure was seen once, by a probe). Not reproduced there: the longest key of five shapes of index reindexes, and e0bd83f0 refused both unfit methods that I tried |
| L23 | fixed | [A view of a default partition stopped a cut-over](bugs/a-view-of-a-default-partition-stopped-a-cut-over.md), [An import could not log in where libpq could](bugs/an-import-could-not-log-in-where-libpq-could.md) |
| L24 | fixed | [systemd gave up on a machine after five quick failures](bugs/systemd-gave-up-on-a-machine.md) |
| L25 | fixed | `operate/idle_sockets_do_not_hold_up_the_console.py` (holds now) (10.1 s), `operate/status_warns_before_a_certificate_expires.py` (holds now) |
| L26 | fixed | `feed/an_export_takes_an_empty_folder_of_a_bucket.py` (holds now), `backup/a_backup_reaches_an_http_endpoint_or_says_how.py` (holds now). Three `demote`s in a row now all end with 0 (a probe, once) |
| L27 | fixed | [pg_dumpall failed](bugs/pg-dumpall-failed.md), [A schema's owner could not drop its objects](bugs/a-schemas-owner-could-not-drop-its-objects.md), [`NOT IN` implied nothing, and followed from nothing](bugs/not-in-implied-nothing.md) |
| L28 | fixed | [Frequent elections put off every repair](bugs/elections-put-off-every-repair.md) |
| L29 | fixed | [A cluster had left the ports on which it was sought](bugs/a-cluster-left-the-ports-on-which-it-was-sought.md) |
| L30 | fixed | [`scale` forgot whose places the stand-ins held](bugs/scale-forgot-the-stand-ins.md) |
| T1 | undone | `upgrades.rs` no longer begins again for any answer |
| T2 | undone in a test of its own | See K15 |
| T3 | partly undone | The recorder allows a second at any distance, and 2 s for a read. The simulator holds 30 ms to a second, and still allows 1.7 s at 70 ms (K28) |
| T4 | confirmed | A second reader found the same assertions, and saw a gap of 0.59 s. It stays in the slow set, since `make test` judges no time, and so is run less often |
| T7 | confirmed | A second reader found both as strict. The first held. The rewrite took over 40 s at a load of 149, and held on 637ade83 with eight cores to itself |
| T12 | undone | `outcomes/stopped_clocks_and_stalls_spare_a_default_sequence.py` (holds now) runs all six with the default cache. The default's stall is now 9.5 s, and was 5 |
| C1 | shown | Three faults: `cluster/three_faults_that_leave_no_witness_lose_no_commit.py` (marked) |
| C2 | partly fixed | `force-rejoin` no longer [takes a damaged log](bugs/force-rejoin-took-a-damaged-log.md) or [an image](bugs/force-rejoin-trusted-an-image.md) unasked. Several damaged logs are K5 |
| C3 | shown | Two primaries are K8. That an unplanned promotion lacks the last commits stands, since no commit waits for a backup (D76, D354) |
| C4 | fixed | An empty pod under `newCluster`: a founding needs all three of the sequencer's machines to be empty. `cluster/an_emptied_machine_that_reaches_no_other_founds_no_cluster.py` |
| C5 | stands | A trimmed slot says that it is lost (D76). A rewrite sends no rows in PostgreSQL either |
| C6, X3 | fixed | A `CALL` that has committed a part fails with 40003 |
| C7 | stands | A cut-off holder of an advisory lock cannot be told, but commits nothing more (D92) |
| C8 | stands | PostgreSQL too repeats changes after a crash, and reuses ids. The NULL of a swap is within one transaction, so no reader of the subscriber sees it. A consumer of single events does |
| C9, X15 | stands | A standby's sequence repeats only the numbers of commits that it lacks (D354). "Up to 48" is of a quiet sequence, and "1.5 seconds' worth" of a busy one |
| C10 | stands | `SKIP LOCKED` promises no row twice (D37), and no order. The default level has one snapshot, which is how it loses no update |
| C11 | fixed | [Standard bodies were bound at each call](bugs/standard-bodies-were-bound-at-each-call.md) |
| C12 | fixed | As K11. A stored `tsvector` is data, and is copied as `pg_dump` would |
| C13 | fixed | [A name that was no role was a superuser](bugs/a-name-that-was-no-role-was-a-superuser.md) |
| C14 | fixed | [A count told a revoked value](bugs/a-count-told-a-revoked-value.md). An open cursor stays readable in PostgreSQL too |
| C15 | fixed | An import [gave rights to a namesake](bugs/an-import-gave-a-roles-rights-to-any-namesake.md), [kept revoked ones](bugs/an-import-kept-rights-that-its-source-had-revoked.md) and [opened `CONNECT`](bugs/an-import-let-in-a-role-that-could-not-connect-to-its-source.md) |
| C16 | stands | Keys, replication and backups pass policies in PostgreSQL too |
| C17 | partly fixed | [A revoked key kept its connections](bugs/a-revoked-key-kept-its-connections.md). Encryption at rest and certificates that expire would be features |
| C18 | fixed | [The console took a retired password in an outage](bugs/the-console-took-a-retired-password-in-an-outage.md) |
| X1, X13 | shown | The recorder now judges a read by 2 s. What passes that is among the known issues, and L21 |
| X2 | stands | No protocol can tell a client whose gateway is cut off that its commit failed, so 40003 stays. The promises' page now lists 55000 too |
| X4 | stands | A write set goes to one journal. Which one is a matter of speed |
| X5 | stands | It takes an owner's setting, which asks for PostgreSQL's behaviour |
| X6 | stands | The rate and the size are stated as misses (K33) |
| X7 | shown | K28 |
| X9, X10, X11, X14 | fixed | The manual was wrong, and now has each exception beside its rule |
| X12 | shown | The marked tests of loads, in `schema` |
| X16 | fixed | `backup/an_old_unique_index_that_asks_for_the_time_admits_no_duplicate.py`. Such an index refuses a row, and gives no wrong answer |
| X17 | shown | Each of those has a test. They count as S5 only where no wrong value is stored or returned |
