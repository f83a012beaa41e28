# Checking every new promise

**The problem.** The recorder in `tests/promises` used none of what 0.5 adds to the commit path, and many of the new mutants had never been planted. A model that wrote none of the product's code mended both, and read each later change to that path.
**The result.** No acknowledged commit was lost, and no answer was wrong. A load through files still holds up other commits for seconds, and eight of 103 mutants passed every test.

## What the recorder now uses

| subject | what its clients do | promises |
|---|---|---|
| `passes` | A role earns passes at two gateways and loses a right. Its idle transactions try again the instant that the `REVOKE` returns | D185, D417 |
| `checkouts` | Rushes of one checkout in eight spellings, in both kinds of database, with a block that keeps selling out, and a reader that follows ids | D418, D419, D135, D406 |
| `stalls` | Scenes of two clients with one right answer: deltas in five kinds of statement, the last place and its restock, and `SKIP LOCKED` just after a holder has ended | D419 to D422 |
| `pallets` | A `COPY` of 46 MB, and then a covering index and a wide `DELETE` beside a writer | D423 to D425 |
| The cold start | The sequencer stands still for 0.2 s, and then everything loses power. It ends every course but `wide` | D426 |

All 45 planted breaches of these were found, in the record of run 195. Each run prints how often the fast paths were taken, since a client cannot tell.

- **Groups need a course of their own.** A slot turns them off, and every other course has one. With rushes of four buyers and no slot, no commit was shared either, so `groups` has twelve, at gateways of one thread.
- **The first table of `pallets` was filled with dots.** Its index took 0.6 s, and the choice of files goes by the compressed size. The filler is now random.
- **At the default priority, a short course never got past the load.** So the first round, and half of the others, run in the foreground.
- **The clients of `--model` have only the cold start.** Their model has no place for the rest.

If loads come to take files only from a larger size on, `pallets` must grow with that, or it tests none.

## The runs

No acknowledged commit was lost, and no answer was wrong. **Every run with `pallets` failed, by delays and needless 40001s.**
Each was made once, with its data in memory, on eight cores that nothing else used and that were 78 to 100% busy. Only runs 192 and 201 shared their cores with builds. Two earlier starts failed on names that the new tables shared with old ones.

| run | commit | `check …` | seed | faults | operations | broken |
|--:|---|---|--:|--:|--:|---|
| 192 | 4b4d3a08 | `--only calm --seconds 40` | 932890194 | 1 | 57,684 | D36, D39, D40, D59, D62, D95, D114 (aq, ar) |
| 193 | 4b4d3a08 | `--only calm --seconds 60` | 557017779 | 1 | 63,885 | B6, D36, D39 (ar, as) |
| 194 | 4b4d3a08 | `--only calm --seconds 30 --without pallets`, as a control | 835022206 | 1 | 41,352 | None |
| 195 | 4b4d3a08 | `--only calm --seconds 40` | 953323088 | 1 | 74,513 | B6, D36, D39 (ar, as) |
| 196 | 4b4d3a08 | `--seconds 150`, with kills, freezes, cuts and replacements | 999026725 | 11 | 170,288 | **Could not tell** (at) |
| 197 | 4b4d3a08 | `copies --only calm --seconds 40` | 647787944 | 1 | 65,336 | B6, D9, D27, D28, D30, D35 to D37, D39, D40, D58, D59, D62, D78, D92, D114, D420 (aq) |
| 198 | groups, unoptimized and before their merge | `--seconds 100 --without feed,pallets --slowness 1.5`, with kills, freezes, cuts and flurries | 944870881 | 15 | 87,616 | None, but no commit was shared |
| 199 | the same | `groups`, with those options | 553839597 | 16 | 58,830 | None. At least 41 commits were shared |
| 200 | c25561f2 | `--seconds 150` | 511478645 | 16 | 218,547 | B6, by one read (au). No gap passed 0.5 s |
| 201 | 01a3e99e, unoptimized | as run 199 | 292944774 | 17 | 103,071 | B6, by one read (au). At least 67 commits were shared |
| 202 | c25561f2 | `--model --only calm --seconds 10` | 937793920 | 1 | 103,334 | None |

- **aq. Open.** Stores fall behind while they attach a load's files. In run 197 no commit got through for 10.6 s with no fault, a store was catching up for 90 s, and no import finished. No control without `pallets` was run for that course.
  [A reproduction](../tests/bugs/checkouts/a_load_through_files_stops_no_other_statement.py) shows it on idle cores.
- **ar.** A queue's workers waited for storage behind a paced load, and got 40001. Pacing has been changed since, and run 200 did not show that without a fault.
- **as.** Just after the cold start, a read of six tables took 3.7 and 7.4 s, and one of long rows 2.1 s. They were right, and were not traced.
- **at. The recorder was wrong.** A new client used a closed connection and ended its process, so the commits that it had under way were counted as strangers'. Apart from those, reads took up to 14.7 s, and one gap 1.00 s.
- **au. Not traced.** A read of six tables at an old snapshot, which takes over 1,000 rows, got its answer after 2.28 s in run 200. In run 201 one had none after 2.32 s, when its connection was lost.

`--plant` found all 45 new breaches in run 195. The older ones were not planted again, since run 197 has no import to plant them in. The other courses have not been run with the new clients.

## What was found

| class | what happened | how it was found | its test |
|---|---|---|---|
| S5 | While a load's files were attached, other tables' reads and commits stopped for 2.5 and 3.7 s on idle cores, and for 10.6 s in `copies`. 0.4.1 has 0.1 s | By the first record with `pallets`. Three reproductions held, until the fourth had a long row and a `TRUNCATE`, which a store cannot look ahead of | `a_load_through_files_stops_no_other_statement.py`, which is marked. After the first fix, reads waited 0.4 s, **and commits still 6.2 s** |
| S5 | A queue's workers got 40001 with no fault while that load was paced | By the same record, and a control without the load. Pacing had the same flaw as [in the slow joins](testing-the-new-commit-path.md#the-records) | The recorder |
| Slow | A `COPY` of 46 MB took 32 to 66 s beside some hundred light statements a second, on eight idle cores. 0.4.1 took 1 s | By the same reproductions | None. [It is not mended](checkouts-come-first.md) |
| S4 | A restore whose file all replicas had lost could fail for ever, since the write of its cursor was held back | While a test was written for a mutant | `restore/files/tests.rs`. It is mended |
| S5 | After a virtual machine's loss of power, a `REVOKE` needs an operator | The runbook says so, and nothing had tried it. The test gives the machine a new boot id | `a_revoke_needs_no_operator_after_a_loss_of_power.py`, which is marked |

## The mutants

All 103 that were new since 60a5c3ef were planted on 4b4d3a08. One more passed 1,500 seeds of `recovery`, and seed 2548 caught it: a grant that does not name its checker's own cut.

| survivor | why | now |
|---|---|---|
| Five of the six of head starts | The tests trusted the buyer's gateway not to have heard of the rival's delta yet. It had, so the early rows were current | The link to that gateway is held |
| A restore's cursor moves past rows that no replica has | No test lost a file between two steps of one run | Files are lost at every moment |
| The attachment that would mend a range waits for it | The test went on before the range counted as behind | Another waits 10 s |
| A delta stands beside a lock of its row | None of the oracle's 300 statements showed it | A statement that does |

**A test that leaves its scene to timing can stop testing without failing.** Those of head starts even asserted that a head start had been taken. So plant the mutants again after any change of timing.

On 01a3e99e, those eight, the sixth of head starts and the 21 that had been added since were planted, and all 30 were caught. The other 94 were not planted there.

## The record with a model

The recorder that is kept outside the repository ran once on an optimized c25561f2, with seed 7604, for 150 s on eight quiet cores that were 86% busy. That build lacks groups.
It dealt 14 faults, and 168,432 transactions succeeded. No commit was lost, doubled or half applied, and no answer was wrong. The longest read took 1.79 s, and the longest gap was 0.39 s.

**Its verdict was a failure, by four breaches.** Two requests had no answer (D9), and two listeners heard no more (D33). All were at the gateway of a machine that was replaced, and the requests began within 0.1 s before that.
A machine that is gone closes no connection, and those clients have no keepalives. [An earlier record](testing-the-new-commit-path.md#the-records) had the same.

## The rolling upgrade

`scripts/upgrade-drill` ran twice from 0.4.1 to c25561f2. **The first run failed,** on cores that were shared at a load of 130 to 190: 34,457 requests timed out, and a read's median was 10 s. It lost nothing, and its audit was clean.
The second was a control on eight quiet cores, and passed. No request failed, and a read's p99 was 2.6 ms.

## The guards

These are in the slow set of `tests/bugs`. They ran on overloaded cores, mostly on their authors' branches, so they judge answers and no times.

| guard | what it does | runs |
|---|---|---|
| Tickets through repairs | Whole transactions take a ticket from a hot row and go on at random, with deltas, partitions, a policy and serial ids. PostgreSQL replays them. Meanwhile come kills, lost stores, `scale`, changes of schema, a slot and a standby, and later also cancels | Ten, of which six had 1,048 to 7,092 commits in groups. All held |
| Tickets through an upgrade | The same, from 0.4.1 to the end of `ledgerline upgrade` | Three, which held |
| Rebuilding every replica in turn | Six lost stores beside writers and loads, with the borrower or a lender killed or paused | Two held, with 92 and 101 MB borrowed. Before those, one could not tell and one was stopped: a paced load took minutes, so the loads now run in the foreground |
| A catalog that follows changes | Three gateways make random changes at once. Their catalogs must be that of a gateway which has just started | Two, with 416 changes. Both held |
| Early rows of cold tables | Another gateway has just written or emptied a checkout's new key, under kills and pauses | One, with 2,690 early rows used and 26 found stale. It held |
| Snapshots that spares relay | No read at the last of eleven gateways is older than an earlier answer | One, with 25,624 reads and 56 faults. It held, but no metric shows that a spare relayed them |

## Only read

| change | the likeliest failure | why it does not happen |
|---|---|---|
| The oldest fresh snapshot | A read is older than an earlier read | Whatever a client has seen was on a majority's disks before the request left |
| A router's search by the heads of keys | A change goes to no range, or in another order | Ties are sorted by the whole key, stably |
| Host rules and the console's logins | A rule is passed over | An unknown word refuses the whole file. **This reading missed a hole that its author then found:** a rule could be evaded by the first database's other name |

## A second reading of the changed tests

| test | verdict |
|---|---|
| `only_a_long_statement_rests…`, with 390 and 450 slices | As strict for the new limit, and nearer to it on both sides |
| `a_history_is_generated_as_files…` | Stricter. It also compares the stock with that of `bench load` |
| `tables_wait_until_their_borrower…` | Stricter. Its later writes had hidden the wrong rows |
| `a_table_that_sticks_out_or_is_mostly_deleted…` | As strict. The case that it gave up is now lent, and a new test compares those rows |
| `a_stated_size_gets_disks_enough_or_is_refused` | As strict. It still pins the count, which is now 48 cold hosts and three hot ones |
| `a_crowd_that_comes_to_an_idle_row_commits_in_groups_at_once` | Stricter in the share of commits, which is 92% in place of 45%. With 300 clients in place of 1,000, **it no longer makes a queue of seconds,** which the old test was for |
| The oracle's check of a basis | Sound. It accepts a cut only if a replica has called it committed, and then requires it on the disks |
| The test of a pipeline's ids, which now restocks its sequences | As strict. No assertion changed |
| The seeds of groups, which run until 50 commits are shared | **Weaker as a measure,** since 24 seeds may now do what four had to. Each seed is still judged in full |

This tester changed the tests of head starts itself, and nobody has read that. No assertion changed.
