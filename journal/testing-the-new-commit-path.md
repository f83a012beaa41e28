# Testing the new commit path

A model that wrote none of the code read passes, recovery, deltas, head starts, groups, sorted files, warm standbys and relays, as they were written. It tried the likeliest failures on real processes.
**No acknowledged commit was lost, doubled or half applied.** It found one wrong answer, one hang and one small hole, and their authors have mended each.
[Groups](groups-on-a-hot-row.md), their fix and its test were merged later.

## What was found

| class | what happened | how it was found | its test |
|---|---|---|---|
| S2 | A learned call said "sold out" just after a restock. Its head start had fetched the row at the tentative snapshot, and the refusal without a lock compared two later versions, which agreed | By reading. Each of the two changes was right alone, and the tests only lowered the counter | `nobody_is_told_sold_out_by_an_early_row` |
| S4 | A group's members all waited, past their `statement_timeout`, for a row to which only the last had added | By reading, and the second spelling tried showed it. An ordinary update of that row left the group, as it should | `a_group_waits_for_no_lock_that_only_one_member_needs.py` |
| S3 | A repeated `DROP COLUMN IF EXISTS` or `ALTER TABLE IF EXISTS … RENAME` succeeded while a frozen gateway still had the pass that it had broken | By the table of losses below | `a_repeated_migration_waits_for_a_pass_too.py` |

## The promises, and what tried each

[The full list](../tests/promises/PROMISES.md) has the ids. The recorder judges the first seven rows. The others are new or changed in 0.5, and had probes, which are not in the repository unless they are named.

| promise | ids | tried by |
|---|---|---|
| An acknowledged commit is durable | B1, B2, D1 | The recorder's model, against a slot and the final tables |
| No reader sees a part, and no update is lost | B3, B4, D23, D39 | The same. Each answer must be the model's at one snapshot |
| A read is fresh, or fails within 2 s | B5, B6 | The recorder |
| Replicas apply one order | B7 | `verify`, and the slot |
| A failure is clean, and its outcome can be asked for | B8, B9, D4, D5 | The recorder |
| One fault interrupts for under a second, and the cluster heals | D6 to D9 | The recorder |
| Counters, locks, constraints, sequences, policies and slots hold under faults | D24, D26, D31, D32, D75, D172 | The recorder |
| A `REVOKE` that has returned is in force, though a gateway has a pass | D82, D185 | The table of losses |
| A commit outlasts the loss of its cut | B2 | `commits_whose_cut_is_forgotten_are_recovered.py` |
| A head start changes no answer | B5, D24 | Calls beside PostgreSQL |
| A group's member gets what it would have got alone | B3, B4, B8 | Tickets |
| Deltas in `WITH` keep their bounds, and ids rise in real time | D24, D32 | The mixed load |
| A load or an index through files misses no row, nor do slots and standbys | D34, D53, D70, D75 | Files |
| Two releases run side by side | | The rolling upgrade |

## The records

Each has about 110 clients, five machines in network namespaces and eight quiet cores, and lasts 180 s.

| build | seed | transactions that succeeded | faults | longest read | longest gap | result |
|---|--:|--:|--:|--:|--:|---|
| 6412a3ae, optimized | 7601 | 191,650 | 10 | 1.715 s | 0.37 s | Held |
| 62ae31f9 and healing from table files, unoptimized | 7602 | 229,387 | 10 | 4.728 s | 0.44 s | **11 breaches,** of which 2 count |
| c2e73f61, optimized | 7603 | 262,929 | 11 | 6.806 s | 0.34 s | **Failed B6 and D203,** by three reads. All else held |

The first build has no head starts, loads through files or warm standbys, and its commits still wait for a kept cut. The second has all of those. **Neither has groups,** which the recorder's slot would turn off anyway.

| breaches of the second record | what the record shows |
|---|---|
| B6 and D203, by one read | It took 4.7 s and was right. That was 90 s into a `scale`, with the cores 97% busy and an unoptimized build. **Its cause was not found.** No other single read was as slow, and its gateway was running a load and a rewrite, so it may have been paced as long work |
| Six requests without an answer (D9), and two listeners that heard no more (D33) | All were at a gateway whose machine was replaced, and the six began within 0.15 s before that. A machine that is gone closes no connection, [as the promises say](../docs/promises.md#the-limit-of-two-seconds). The judge excuses that only if a fault lasts 30 s |
| An `UPDATE … WHERE k = 12` found no row at PostgreSQL's READ COMMITTED (D39) | A rival had meanwhile deleted that row and given another row its key. PostgreSQL, on which that was tried, finds none then either. The judge's model goes by keys |

**The third record** is of all that was merged, but for the later fix of `SKIP LOCKED`. No commit was lost, and no answer was wrong. Three reads gave the right rows after 6.8, 5.9 and 2.6 s.
The first two were in a rolling restart, with the cores 97% busy, and the third was at a machine that was losing packets. All three, and the slow read of the second record, were joins of eight rows by key. No other single read took 2 s.
They were most likely taken for long work, whose wait for a step had no deadline. That has since been [reproduced and mended](checkouts-come-first.md#rests-in-proportion). The first record had that pacing too, with the cores 69% busy, and held.

On that build the tests of a repeated migration and of a forgotten cut hold too.

`SKIP LOCKED` has since been found to skip a row whose holder's commit a lagging checker had yet to see. That may be what the third failed run of Tickets saw, which was then a real flaw and was dismissed too soon.

## The probes

Most ran on unoptimized builds of the authors' branches, on three overloaded cores. So they judge answers, and no times.

| probe | what it does | runs | result |
|---|---|---|---|
| The table of losses | Takes a right away in 80 ways. Wherever that stops an open transaction without a pass, it must end in 40003 beside a frozen holder, and so must its repetition | Once. Four ways are not supported, three earn no pass, and one failed by the probe's own clash of names | Each first try waited. Three repetitions did not |
| Calls beside PostgreSQL | A random function or pipeline with rare branches runs 220 times, each just after another gateway's deltas. Answers and tables must be PostgreSQL's | 69 seeds, most with 70 to 200 head starts. 16 earlier runs were on builds that had none | Held |
| Tickets | 16 clients take a number from one row, and go on at random. PostgreSQL replays them in that order | 53 runs of 4 s, with over half of the commits in groups | 50 held. See below |
| Tickets, in raw messages | Also checks the protocol's grammar and notices, under timeouts and faults | 2,032 sales | Held |
| The mixed load | Top-ups, transfers in `WITH`, a reader of `id > $last`, unindexed foreign keys, bookings and draws, at both kinds of READ COMMITTED | Three runs of 40 to 70 s under kills and pauses, and two calm ones of top-ups | Held |
| Files | Loads of 50 MB, partitioned too, and three indexes beside writers, under kills and pauses. Compares the indexes, a slot and a promoted standby with the table | Three runs. Two also scaled, and one began its backup midway | Held |
| An index beside migrations | 12 other changes of its table during the scan | Once each, after a first run in which every build was refused for its function's language | Held. Three were refused with 0A000, and two ended after the build |
| Healing | Wipes a store four times beside writers, and kills it while it copies | Two runs | Held, but only one heal of eight is known to have borrowed a peer's files |
| Late locks at a warm heir | A transaction reads, a rival commits, the checker is frozen, and the transaction locks. It must see the rival's work or get 40001 | 18 cases at each of 5 warm takeovers. Six earlier rounds killed the checker, and had no warm takeover | Held. The four cases with an outdated read got 40001 |
| Relays | 11 gateways, of which the last three are beyond those that the sequencer answers if they only read. No read may be older than an earlier answer, and no draw lower | 53,202 reads and 5,799 draws, under 44 kills and pauses | Held |
| The rolling upgrade | Tickets and a load of 40 MB, from 0.4.1 to the end of `ledgerline upgrade` | Once | Held. No file was sent before the upgrade |
| A forgotten cut | The test above | 9 rounds, and 3 on a build that still waited for the cut | Held in 6. The others had no acknowledged commit, so the test now sets its scene up to five times |

**The three runs of Tickets that did not hold.** In two, psycopg failed with "cannot exit pipeline mode while busy" after an error, and lost track of its commits. The first did not keep that message, and its seed gave it on the second of eight further runs.
The probe in raw messages was written to tell the client from the server, and found nothing.
In the third, `SKIP LOCKED` passed over two rows that PostgreSQL's serial replay took. The likely cause is a failed transaction whose locks were still on their way back, which the replay cannot know of. That was not shown.

**Slow, and not looked into.** An index of 48 MB took 29 to 95 s beside six writers and faults. Two rewrites of that size took 17 and 20 s, where the load took 2 s.

## Wrong guesses

- That an error after a void could leave a commit by another way than `commit_unless`. No session's commit runs where a cancel or a limit could unwind it.
- That a function which is replaced during an index's scan would leave entries of the old one. The replacement is refused.
- That a follower's exception block could roll back its group's earlier members. No replay showed that.

## A second reading of the changed tests

| test | verdict |
|---|---|
| `second_history`, where entries are now proof | Stricter. The case that it gave up is the scenario `recovery` |
| `a_commit_that_pg_xact_status_has_confirmed_is_kept_or_missed.py` | As strict. Only its scene changed, and it still fails if it cannot set that |
| `a_commit_whose_attempts_are_void_heeds_its_time_limit` | As strict. It keeps its limit, and has both answers |
| `where_keys_are_locked_a_rival_waits_and_no_commit_fails` | As strict, with the new tests of ranges that overlap |
| `only_a_long_statement_rests…` | As strict |
| The four tests of the old pacing | **Weaker in one point.** No new test shows that a late answer now and then leaves long work its speed, or that full speed is seldom tried if it hurts |
| `a_number_costs_one_round_trip…` | It was weaker, since nothing bounded an insert of one row any more. Its author has added that bound |
| `whatever_has_policies_or_looks_at_rights_always_asks` | As strict. Each case that now passes has a test of its loss |
| The tests of stragglers | Stricter. All old cases are there, and one now names its second |
| `lock_holders`, with no heirs | As strict for a cold takeover, but **none of them now tries a warm one,** which is the usual kind. The probe above did, once |
| `lock_holders`, which now holds the receipt too | As strict |
| Functions that a table cannot call, or that must stay calls | As strict. Only the examples changed |
| `an_inlined_function_gives_the_rows_of_a_call` | Stricter. It compares both queries with the call |
| `revokes_in_open_transactions.story` | As strict. It asks for the order that it had assumed |
| `lock_after_a_move`, which now waits 20 ms | As strict for the new checker, and no assertion changed. It no longer asks at the moment of the move, where a new row and `COMMIT` are right too. Heirs were not the cause, so `names_heirs` could go, and these tests would then try a warm takeover |
| `everyday_queries_take_their_indexes` | As strict. It gains a line of `EXPLAIN` |

## Not tried

The readers' own replica was not tried, since it needs machines that only store. The recovery after an override and an import's single `COPY` were only read.
