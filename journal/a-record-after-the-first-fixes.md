# A record after the first fixes

A tester, a model that wrote none of the code, recorded 0d2dae44 under 166 faults in 11 judged runs. No confirmed data was lost. Most runs shared eight cores with another, and each was made once. Its own tools are not in the repository. The runs and the first leads are in its words.

## Runs

`check` is tests/promises/check, and `record.py` an earlier tester's recorder. `mix.py` uses together savepoints, COPY, cursors, procedures that commit, SKIP LOCKED, sequences, deferred constraints and
partitions, at both READ COMMITTEDs. With `--load staged` it makes staged loads, confirmed by `relfilenode`. Its judge caught planted losses, duplicates, phantoms and a repeated number. It judges no times, and fetches no portal in parts.

| run | tool, seed | faults | outcome |
|---|---|---|---|
| r1 | check, 24001 | 23 of all kinds | 130,961 operations. Held by its judge; a read of 2.23 s |
| r2 | record.py --volumes 1, 24002 | 5 | **No verdict.** The harness crashed: `put-back` renames across volumes |
| r3 | check damage, 24003 | 9 | 137,169 operations. Held by its judge; a read of 2.46 s |
| r4 | record.py --volumes 1, 24002, without put-back | 13, with lost unsynced data and corruption | 124,122 successful transactions. D33 broken (known) |
| r5 | check gaps, 24004 | 12 cuts and deaths | 126,948 operations. Held; longest gap 0.60 s |
| r6 | check copies, 24005 | 8 | 68,816 operations. Held |
| m0 | mix.py, 24100 | none | Held |
| m1 | mix.py, 24101 | 26: kills, freezes, cuts, flurries, scale | 9,449 blocks committed, 1,887 calls. Held |
| m2 | mix.py --fill 1, 24102 | 12 full disks, 11 corruptions | 14,503 blocks committed. Held |
| m3 | mix.py --zones 1 --machines 9, 24103 | 2 lost zones, 2 stalls | 13,884 blocks committed. Held |
| s0 | staged, 24200 | none | No wrong row. Its 53200s became find 6 |
| s1 | staged, 24201 | 23 of processes and disks | 123 commits. No wrong row |
| s2 | staged --plain 1, 24202 | 13, with whole groups frozen for 11 s | 112 commits. My judge first called a counter wrong, since it counted transfers that I had just added to the load. Corrected, the same record held |
| s3 | staged, zones, 24203 | 12, mostly of machines | 187 commits. No wrong row |
| t1, t2 | twin.py against PostgreSQL, 1001-1060, 2001-2050 | none | Find 3, and the leads below |
| c1 | race.py, 3000-3051 | none | 387 checks of invariants. Held |
| p1, p2 | pairs.py, no seed | checkers killed before or after a rival | 190 pairs in each database: no kill let a conflict commit. Find 5. p1 hit my time limit in its second database, which p2 ran |
| | bat.py, mid.py, surv.py, win.py | checkers killed, or none | Finds 1, 2, 4 and 5 |
| | rw.py | none | Little verdict: at 30 and 60 MB most rewrites got 53200. It led to find 2 |
| | a large DELETE on full disks | | No verdict: the disks were not full enough, and then my script had a mistake. Another tester has a script on this |

## Leads

- s1: two COMMITs got "snapshot too old". One was a staged SERIALIZABLE load, just after a journal's leader was frozen and one killed; its table had a rival. Not reproduced. The other was an ordinary write with an id, at a checker's death.
- s3: five loads with no rival for their own table lost a lock when another machine failed. Each had asked for its id or written a shared table, which the documents except.
- `scale` took 73 s beside staged loads (s3), and 69 s with a blackout (r4). Compare L18.
- TRUNCATE and CREATE INDEX run under an open cursor, and CREATE INDEX after a staged load with a deferred foreign key, where PostgreSQL gives 55006 (t1).
- After an error inside a savepoint, its row locks stay until ROLLBACK TO. PostgreSQL frees them at the error.
- t2, seed 2032: after nested savepoints around SET CONSTRAINTS, PostgreSQL stayed deferred and Ledgerline did not. It looks like PostgreSQL's quirk. Seed 2034 differs only in which of two errors comes first.
- Not tried: 48 x 300, transactions over 255 MiB under faults, reclaiming a dead gateway's staged rows, damage on several replicas at once.

## Verdicts

- **Held in these records:** B2, B3, B4, B5, B7, B8, B9, B11, D1, D2, D3, D4, D5, D6, D7, D8, D9, D10, D11, D12, D17, D20, D21, D22, D23, D24, D25, D26, D27, D28, D29, D30, D32, D34, D35, D36, D37, D38, D40, D42, D51, D52, D53, D54, D55, D56, D57, D58, D59, D62, D70, D71, D72, D75, D76, D77, D78, D82, D88, D90, D91, D93, D94, D95, D96, D98, D99, D105, D106, D109, D113, D114, D115, D116, D117, D120, D124, D128, D135, D136, D149, D150, D170, D171, D172, D173, D174, D184, D187, D189, D203, D215, D223, D235, D236, D260, D278, D287, D291, D295, D298, D307, D360, D363.
- **Broken:** B6, D31, D33, D39, D41, D50, D92, D118, D274, D304, D306.

The other 271 were not judged.

## Leads of the tester of the SQL core

- A MERGE that moves a row between partitions puts it in UPDATE's transition tables. PostgreSQL 18 puts it in DELETE's and INSERT's, which may be its own oddity.
- At the default level, Django's non-atomic change of a referenced id to bigint once failed with 40001 on a row of the parent. Not traced; it passed in the next run.
- Both Django runs at PostgreSQL's READ COMMITTED were cut off by my timeouts (150 and 70 s), before the last check of acknowledged orders. Their audits until then held.
  In the second, many ALTERs took 1 to 6.7 s. The find about locks is the likely cause.
- A LATERAL `ORDER BY … LIMIT 2` over 3,029 rows passed its timeout of 20 s, on busy cores.
- `ON CONFLICT DO NOTHING` runs on a table with a deferrable unique or exclusion constraint (PostgreSQL: 55000).
- CREATE INDEX and ADD CONSTRAINT of a partitioned table run although a partition has pending deferred checks (PostgreSQL: 55006). Twice only Ledgerline gave 55006.
- After a numeric column is widened, a trigger assigns at the new scale. PostgreSQL's session keeps the old, which looks like its own stale cache.

## Leads of those who tried to break the fixes

- A backup failed once with "snapshot too old" while the disks were full.
- Renaming a column that a standard body reads through a row parameter gets 0A000. So does a user's `json_value()`.
- 18 of 8,606 generated upserts differed from PostgreSQL. The three that were read took a duplicate in the middle of a statement, and ended valid.
- `SET LOCAL transaction_read_only` outlasts an EXCEPTION block. A pipeline whose procedure commits only on its replay gets 40001 or 40003.
- Upserts get 42P10 for a publication where PostgreSQL's do not, apparently for partitions that they leave alone.
- A cut-over is refused after `DETACH CONCURRENTLY`. An owner's self-revoked rights return after an import.
- After `DROP TRIGGER`, an open transaction's `RETURNING` still shows a definer trigger's value. A parent's owner can add a primary key over another's partition.
- The first case of the consensus tests in `duplicates.rs` is weaker since b19b8eb2: its replica now rejoins, and only keeps a copy. The tests of rights that 61f5da0f replaced no longer exercise the commit's own guard of its lease.
- Reading a table and then dropping its view gets 40001 beside the table's writers, where 0.4.0 commits.
- A cut-over may refuse a view with aliases if both sides rename one column and add another.
- After the upgrade from format 7, a body in quotes that names a user's `hashtext` or `cidr` gets the new built-in one.
- `ATTACH` takes a table that lacks its parent's `NOT VALID` check. `DROP NOT NULL` on a parent gets 42P16 if a partition has its own primary key.
