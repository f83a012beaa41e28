# Testing the recheck

[The recheck at the lock](one-recheck-at-the-lock.md) replaced a design that had lost updates. So a model that had written none of it tried to break it for over half an hour, with PostgreSQL 15 beside it.

## What was tried

| method | amount | judged by |
|---|---|---|
| Random histories: one statement, cursor or loop behind one or two holders | About 7,700 at READ COMMITTED, and 3,200 at the default level | Rows, answers, notices and audit rows equal PostgreSQL's behind the same waits, or in some serial order. PostgreSQL's lost updates do not count |
| Cases written after reading the code | About 430 | The same |
| Eight sessions that add to accounts and take jobs, in 28 spellings | 14,800 transactions in eight runs, two of them with 17 kills and pauses of checkers and sequencers | Each account, its ledger and its trigger's rows equal the acknowledged sum. Each job is taken once |

The histories mixed six kinds of table, triggers, policies, views, joins, `LATERAL`, `MERGE`, upserts and writing `WITH` queries. Holders changed, moved, swapped, deleted and reinserted rows, and some rolled back.
Half ran under `ledgerline.verify_rechecks`. Where PostgreSQL gives 40001 for a row that has changed its partition, a table without partitions stood in.

## What was found

All four wrong answers were at PostgreSQL's READ COMMITTED. Each now has a story in `tests/stories/locks/rechecks.story`, and a mutant.

| what went wrong | why | the fix |
|---|---|---|
| `SELECT balance_of(id) - 10 AS rest … ORDER BY rest FOR UPDATE` lost an update, and so did a view's volatile column | A value was computed again only if its arguments had changed | A volatile routine above a locked table is always due |
| `UPDATE shows … FROM doors WHERE sold(id) < 1` sold a second ticket | A join remembers a volatile condition's answer for each row, and the recheck asked that memory. A joined subquery's own conditions were no steps at all | The step is the bare condition |
| The same without a join, behind `SET state = 'selling'` | The row had the same values, so it counted as unchanged | If a condition calls a volatile routine, the checkers are asked whether a rival has held the row |
| `NOT EXISTS (SELECT FROM rule WHERE balance > most)` wrote a row that no longer fitted, where `rule` is one row of values | It was taken for a join, but PostgreSQL folds that row into the condition | It is tested again |

The first three came with the new design, since 0.4.1 passes their stories. It fails the fourth. The verification also raised a false alarm for a `WITH` inside `LATERAL`.

The first 5,000 histories found only that false alarm. Their volatile functions read no table, so a skipped call looked like a repeated one. The join's bug showed within a minute of adding one that reads.
The other three came from reading the code. Nothing was found at the default level, and the stress found nothing.

## What the fixes cost

Checkers do not tell an update that changes nothing from a `FOR UPDATE`. So behind a holder that has only locked the row, a volatile routine in a condition is called twice, where PostgreSQL calls it once.
A skipped guard oversells, while PostgreSQL too repeats the call behind any holder that writes.
Where a checker has forgotten that time, storage's change log tells whether the row was written. At first such a row counted as unchanged, which skipped the guard.
To count it as changed would have had a long statement repeat its calls with no rival at all. That is now left for when storage cannot tell either.
The test that forces this found a second place: a write's lock compared only the values where its checker had forgotten, and so never came to the recheck.
The question costs a round trip for each such row, and is asked only after the statement has met a change.

## Partners that depend on PostgreSQL's plan

Two more answers were at first left as differences: `n IN (SELECT 200 UNION ALL SELECT 1200)`, and a `LATERAL` subquery with a `LEFT JOIN` of its own.
To find their kind, a matrix crossed 25 sorts of source with 13 ways to join them, added 34 `LATERAL` subqueries, and ran each behind four rivals. It compared 2,916 outcomes with those of PostgreSQL 15 and 18, and of running after the rival. 372 fitted none.

| cause | what PostgreSQL does |
|---|---|
| A `UNION ALL`, also in a view, a `WITH` or a function | It remembers no row of one, and so finds new partners. We had guessed that only branches without a table are read again |
| An `IN` or `EXISTS` in a `LATERAL` subquery | It makes no join of one that reads only the outer row. We did, and so returned rows that no longer fitted |
| A `LATERAL` subquery whose outer join reads the row | It keeps the whole subquery's row. We kept the join's, and tested the subquery's `WHERE` again |
| `IN (VALUES …)` behind a `SELECT`, an `IN` within an `EXISTS` | It makes joins of them, and we did not |

Starting afresh for the third broke a test that demands PostgreSQL's row, so such a subquery now counts as not merged.
To copy the other rules would need joins in the recheck, and they differ between versions. So in those cases the statement starts afresh if a value that chose the partners has changed, which is a serial order whatever the plan. Now all 2,916 fit.

## Differences that were left

- PostgreSQL locks all rows of a barrier view before `ORDER BY … LIMIT` or a subquery's condition picks among them, and so goes by their new values. We give what both systems give for a table.
  About ten histories differed so. Each row that they returned was locked, current and met its conditions, which is all that the level promises. To copy PostgreSQL, a queue behind such a view would lock all of its jobs.
- `pg_blocking_pids` gave no blocker for an update that held 40,000 locks, since a gateway reports 16,384 at most. That has been mended: it asks for the awaited keys, and then for their holders. Beyond 262,144 such locks on one thread it fails with 54000.
