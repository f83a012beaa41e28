# A second record after 0.4.0

Three testers, models that wrote none of the code, tried 4663694d for about 50 minutes each. The tables are in their words, and their own tools are not in the repository.
Every bug that they found is in 0.4.0 too.

## The record

Nine judged runs on eight cores had about 655,000 requests and 78 faults. None lost, doubled or half applied a commit. Runs r1 to r4 used the clients that are now `tests/promises/model`.
The others used the tester's own, whose judge caught 8 of 8 planted breaches. Small scripts shared the cores during l2.

| run | setup | faults | requests | failures |
|---|---|---|---|---|
| r1 | 9 machines, 3 zones, 6 gateways, 170 s | 18: power-off, cuts, resets, jitter, old and empty disks, flurry, scale, rolling restart, replace | 191,288 (148,843 ok) | B6: one 40001 after 2.051 s. Two reports at READ COMMITTED are the checker's: the row was deleted and inserted again by the awaited rival, and is skipped as documented |
| r2 | 5 machines on volumes, double crowd, 120 s | 2: empty disk, scale in a flurry | 175,776 (149,500 ok) | None. `scale` took 115 s, draining a store |
| r3 | as r4, with old disks | 3 | not judged | The harness died: `old-disk` renames across devices with `--volumes 1` |
| r4 | 5 machines on volumes, 60 s | 10: losses of unsynced writes, empty disks, checkers scaled in flurries, freezes | 46,718 (42,197 ok) | B6: three 40001s after 2.045 to 2.109 s, all `top` queries, with a whole range frozen |
| h1 | 5 machines, one hot bucket (120 pgbench clients), cursors and portals, 70 s | 13, at checkers and the sequencer's leader | 37,468 | A gap of 6.9 s in `replace`, a double fault. One client of the scrapped machine hung, as it must |
| h2 | 6 machines, 3 zones, hot bucket (180 clients), 75 s | 8, at checkers and a gateway | 42,510 | None |
| l1 | 5 machines, staged loads of 280 MB, cursors over them, 130 s | 16: cuts, kills, old and empty disks, scale | 43,719; 7 of 7 loads committed | B6: one 40001 after 2.061 s |
| l2 | 6 machines, 3 zones, such loads at READ COMMITTED with a rival, 155 s | 3: all checkers, flurry, a zone away for 40 s | 56,308; 3 of 5 loads | B6: four, up to 2.032 s. D41: a load got 40001 in the zone's loss (known). One died with its gateway. A stand-in store still drained 90 s after the zone was back, holding a snapshot |
| f1 | 3 machines, one journal filled to 2 GiB with two stores frozen | While full: restarts of its leader, all routers and the sequencer's leader, an empty follower | 37,717 | None. Writes got 40001, no read failed, healthy 35 s after the thaw |
| b1 | 5 machines, 600 unrecorded pgbench writers, about 16 appends a batch, 55 s | 7: leaders, flurry, old and empty disks | 23,672 | None |

In h1 and h2 `placement_seat_reshapes` rose, and several checkers shared the load of the one bucket. `status` does not show the bounds, so the division is inferred.

Scripted runs:

- `ma.py`: 44 shapes of staged transaction in two databases, with and without rivals, through no fault, killed checkers, a killed store and `scale`. Some of those and 10 more went through killed checkers or `restart`. No wrong row; finds 3 and 4. My own timeouts cut two runs short.
- `cf.py`: 887 statements on cursors, portals and savepoints over staged tables, against PostgreSQL: finds 1 and 2, and five refusals with 0A000.
- On idle cores with all stores frozen, four kinds of read failed after 1.954 to 1.962 s. So the late reads may be starvation, and have no script.

### Finds (0.4.0 has all four)

1. S2 `transactions/a_locking_cursor_skips_deleted_rows_after_they_are_staged.py`
2. S5 `schema/a_transaction_updates_a_long_row_that_it_has_staged.py`
3. S5 `schema/a_load_beside_one_small_write_outlasts_a_checker.py`
4. S5 `schema/a_young_load_outlasts_a_rolling_restart.py`

### Verdicts

- **Held in these records:** B1, B2, B3, B4, B5, B7, B8, B9, D1, D2, D3, D4, D5, D6, D7, D8, D9, D10, D20, D21, D22, D23, D24, D26, D28, D29, D31, D32, D33, D34, D36, D37, D38, D53, D59, D75, D76, D90, D94, D95, D96, D104, D113, D117, D120, D128, D135, D149, D150, D152, D153, D170, D171, D172, D184, D187, D189, D206, D223, D235, D236, D260, D274, D278, D287, D295, D360, D363, D395.
- **Broken:** B6, D11, D35, D39, D40, D41, D50, D57, D118, D203, D207, D304.

The other 305 were not judged.

## Clients and connectors

"Held" means in these runs, at small sizes, on one machine.

| id | verdict | how |
|---|---|---|
| D369, D50 | **broken** | transactions/modes_and_savepoints::a_read_only_session_commits_no_write, import/an_imports_target_acknowledges_no_write_before_the_cut_over.py |
| D361, D75 | **broken** for Debezium's snapshot beside an existing slot | feed/. Real Debezium 3.7.1 missed 10 and 46 rows in two runs with kills. The 10 were traced to this, and the 46 were not |
| D78, D122, D374 | **broken** | the three import/a_cut_over_notices_* |
| D368 | **broken** for a silent gateway, held for one that resets | import/an_import_outlasts_a_gateway_that_falls_silent.py |
| D73, D342 | **broken** for a type that was made anew | backup/. Held for seven other tables, whose rows also reached a slot |
| D75, D76, D120, D121, D360 | held | Three runs of 170 s on four machines: kills of one, of all and of all stores, pauses, cuts, wiped disks, rewrites and large writes. A PostgreSQL 18 subscriber, and a live and a late bare `test_decoding` consumer against a model |
| D70, D338 | held | The same runs, with `--follow` to an S3 mock that failed a tenth of its writes. Each restore was equal |
| D340, D346, D349, D72 (a backup resumes) | held | A full tmpfs under a full copy, `--follow`, `--stop` and `export` |
| D361 | held otherwise | tests/debezium/run (with pg_recvlogical), kills within large transactions, an incremental snapshot, and the values of 45 types against PostgreSQL's. Defaults of `interval` and `jsonb` that Debezium fills into a delete differed, not traced |
| D107, D401 (haproxy-two-pools.cfg only), D388 (`restart` ends) | held | PgBouncer in transaction mode and HAProxy, over TLS, through kills, pauses and a restart: 8,182 commits, none lost, none after 57P01, no stale read |
| D110, D337 (limits only), D62 | held | Three reserved connections, a role's limit, and cancels through both proxies and at a full gateway |
| D282 (`DISCARD`) | held | Against PostgreSQL |
| D51, D53 | held | 17 Django migrations beside checkouts. All passed under PostgreSQL's READ COMMITTED. By default 14 got 40001 four times running, as sql/schema.md warns. No order was lost |
| D109, D375 | held | Sources of PostgreSQL 18: LATIN1, long and odd keys, renamed labels, changed triggers, row security |

Not tried: renewing certificates, haproxy-calm-writers.cfg, other frameworks' migrations, `--part`.

## Roles and SQL

The reference was PostgreSQL 15, not 18. No fault was injected. "Held" means that no breach was seen in the cases named.

| ids | verdict | how |
|---|---|---|
| D82, D172, D184, D185 | **broken** | `row_security/policies::a_revoke_stops_a_policy_or_a_mask_that_asks_for_the_right`. About 25 other ways to take a right from an open transaction held |
| D149 | **broken** | `stored/a_partial_index_that_asks…`, `stored/a_deleted_row_leaves…`. Over 35,000 generated queries on B-trees, GIN and partitions showed no difference that came from an index |
| D260 | **broken** | `stored/a_deleted_row_leaves…` |
| D98 | **broken** | `stored/a_quoted_literal…`, `stored/a_deleted_row_leaves…`. Renames held |
| D31 | **broken** | Those three, and `constraints/a_domains_check…` |
| D50 | **broken** | Most of the scripts |
| D245 | **broken** | `queries/a_view_that_locks…` |
| D254 | **broken** | `stored/a_replaced_view…` (`convalidated`) |
| D266 | **broken** | `stored/a_row_can_be_deleted…`. Once also a stale entry, with the configuration in a `regconfig[]` |
| D285 | **broken** | `constraints/a_partitioned_tables_trigger…` |
| D296 | **broken** | `queries/a_standard_body…` |
| D297 | **broken** | `queries/a_before_trigger…` |
| D51, D118, D188, D280, D288, D291 | held | 1,044 of 4,064 pairs of changes and writes at two gateways, in both modes. Each ended as a serial order does |
| D32, D53, D119, D133, D170, D174, D187, D264, D278 | held | 2 × 45 s: six writers with savepoints beside migrations, 15,420 commits, 2,655 checks |
| D57, D252, D258, D259, D261, D283, D287 | held | The generated queries, also with a transaction's own writes and under policies |
| D55, D90, D171, D274, D279, D286, D320 | held | About 25,000 generated steps of migrations and writes, with replays, and cases by hand |
| D97 | held | Dumps of generated schemas loaded into both systems. See `stored/a_replaced_view…` for an index that PostgreSQL rejects |
| D102, D175, D313, D314, D321 | held | By hand: errors' details, failing conditions on hidden rows, column rights, default privileges |
| D151, D268, D269, D292 | held | By hand |

### Leads, with no script

- In a database with an ICU locale, `char(n)` compared by order with a `name` gave other rows than PostgreSQL's.
- `'I' ~* 'ı'` under `tr-x-icu` is false, and true in PostgreSQL.
- `ON CONFLICT DO NOTHING` beside a deferrable unique key: 55000 only here once, and only there once (partitions).
- `ALTER TABLE ONLY parent … DROP NOT NULL` passes, and `… ADD IF NOT EXISTS` of a known column fails. PostgreSQL does the reverse.
- `DROP TABLE partition CASCADE` gets 23503 if a row refers to it. PostgreSQL drops the key.
- A delete through a view of `ONLY` a partitioned table gets 55000.
- An open transaction still reads a detached partition through its parent.
- A join of `timestamp` with `timestamptz` at a change of clock had more rows here. PostgreSQL may be the one that is wrong.
- Once, `CREATE OR REPLACE TRIGGER` from row to statement level left the partitions' copies only in PostgreSQL.
- Once, a generated column that passes a bad value to a domain's parameter failed only here.
- `PREPARE` without the right on a view gets 42501 at once. PostgreSQL fails only the `EXECUTE`.

## First runs of `check --model`, `links` and `blackouts`

These tried the recorder itself, against 4663694d, on cores that builds shared.

| run | outcome |
|---|---|
| `--model --only calm`, seed 1 | 64,494 statements. One 40001 at READ COMMITTED, for `SKIP LOCKED` on a table whose schema was changing (as in L19). Not traced |
| `--plant` in that record | 42 of 43 caught. I had lost the rule of D1 in moving the judge: it looked for another name of the restart. Mended |
| `blackouts --model --only blackout,reset,narrow`, seed 2 | 11 faults, 153,617 statements, no breach |
| `links`, seed 3 | 4 faults. Six reads took 2.00 to 2.59 s behind a link of 20 Mbit/s, on saturated cores (B6). Not traced |

## Leads of those who tried to break the fixes

- `restore --table` now refuses a composite type that was only widened.
- `rows.unlisted` might keep a disk full. Refused `DELETE`s on full disks took 50 MB, which were not free five seconds later.
- `backup --follow` ends if it is started while the cluster stops, as in 0.4.0.
- A domain of 0.4.0 keeps its wrong collation in new tables.
- `NOT IN (1.1, 2.5)` differs from PostgreSQL after a change between `real` and `numeric`. Changing a domain to an enum under `coalesce` now gives 42804.
- Writers beside table locks committed about 40% less than on 0.4.0, in one noisy run.
- Under a `statement_memory_limit` of 40 MB, an update of 50,000 rows got 53200 twice on 2b2d79ac, and none on 4dea7a59.
- By reading: constants in domains' checks and publications' filters are unbounded, and swapped labels, fields and sequences' names count as no loss of rights.
