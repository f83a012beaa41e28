# One recheck, at the lock

At PostgreSQL's READ COMMITTED, eleven reproductions gave wrong answers after a wait, and [the first fix had been undone](the-fix-of-waiting-joins-that-was-undone.md) because it lost updates.
A statement used to run again with its target's rows brought up to date in the scans. Then 47 hooks in the joins, filters and sorts looked at each row a second time as it had been, to keep it from new partners.

Now everything below a lock reads the first snapshot, and knows nothing of waits. The lock follows a changed row, and repeats for it alone the conditions and computations that depend on it.
That closed the eleven, three lesser ones and the bug of sorted views. In the matrix of waits, nine cases had fitted neither PostgreSQL nor either order, and now none does.

## Options

| option | result |
|---|---|
| Mend the hooks | Built before. It closed ten of them, and two testers found five lost updates or wrong values. Every operator had to be right |
| Run again at a new snapshot | Tried on PostgreSQL, with the statement put off. One of the eleven held, and three tests that hold broke |
| 40001 | The applications that ask for this level never retry |
| **Carry the rows to the lock, and test them again there** | Built |

## What was built, and where it left the plan

- **Steps, and no copy of the plan.** A subtree that reads nothing of the locked tables cannot change, so only the rest becomes steps. A step runs only if something that it reads has changed.
  Computed columns are put off until a test needs them, or `10 / n` in a view would fail for a row that `n <> 0` outside rejects.
- **No row wait runs a statement again.** The plan kept whole reruns for all but the first lock. A reader now shares a cell with its statement, and turns to the first snapshot once that is set.
  So three ways of waiting became one, for writes, `MERGE`, loops, `WITH` and cursors.
- **`EXISTS` keeps no partner.** The plan carried the first, as PostgreSQL does. But our first is not PostgreSQL's, so a row would be dropped that it keeps. The step asks for any partner that fits the row both before and after.
- **A function in `FROM` that gives one value is computed again.** Only set-returning functions and unmerged subqueries make a statement start afresh.
- **A lock goes inside an unmerged subquery only below a join.** Without one, a queue behind a barrier view with `ORDER BY … LIMIT 1` would lock all of its jobs, to no purpose.

## PostgreSQL's lost updates

`accounts a, unnest(ARRAY[a.balance - 10]) FOR UPDATE OF a` gives the value from before the wait there, so 90 is stored for 1,090. Here the planner traces which outputs of a source are computed from the locked row.
If an input of one that is used has changed, the statement starts afresh while it holds its locks. The price is that it may then meet new rows. A source that only selects by the column keeps its row.

One test demanded the stale value of `unnest`, and now expects the new one. Another demands it of a volatile function in a loop, together with one call for each row. That one was left as it is.
So a loop whose values cannot reach the client keeps them, and the statement starts again only if it then writes that row. A value that it stores in another table is still PostgreSQL's.

## The checks

`ledgerline.verify_rechecks` puts every locked row through all the steps, after spoiling each slot that the row does not carry or that an operator has computed from it. The row must come out the same.
It also compares each written row's old value with the stored one. Every story runs under it in two configurations, and so does the matrix.

800 random statements behind a random rival, as queries, loops, cursors and writes, gave PostgreSQL 15's outcome in 798 cases. One had that of running after the rival.
The other filtered a sorted view by a subquery, with no join. PostgreSQL locks inside that view, and so finds rows that match only after the change. Here it acts as a table does.

## Wrong guesses

- **"A source's output is in use if it reaches the lock."** A view's column may be computed from it further down, so that only this column arrives. The matrix lost nine updates on the first build.
  The verification had missed it, because it did not follow values through a source. Now it does, and whatever uses such an output is a step.
- **"Lock first and recheck afterwards, as PostgreSQL does."** A row that no longer matched then stayed locked, and a test of cursors said so. Every loser of a sold seat would also have taken its turn in the queue.
  So the recheck comes first, at the snapshot at which the lock is then asked for. It comes second if it is volatile, or with `SKIP LOCKED`.
- **"A cursor can follow each row from its own snapshot."** Once the checkers had forgotten that, every fetch walked storage's change log, and 100 fetches took 6.2 s in place of 0.8 s. A cursor whose rows change now follows all of them once a second.
- The rewrite of a large `UPDATE` took the first snapshot for its own. Reading the code showed that, before any test did.

## Costs

- Plans of other databases get no steps. In these, the columns that conditions read are spooled with each row, and an `UPDATE … FROM` keeps all pairs of a row until its spool is full.
- A statement that has not waited makes no further round trip. After a wait that changed a row, a loop makes one more for each later row, to read it again.
- A joined view that sorts, or is a barrier, locks all the rows that it gives, at every level. A lookup join above it gives up its batches if only a few rows are wanted.
- What a statement reads before and after a wait now counts among its transaction's reads. So a migration that waits in its copy, and then drops the table, gets 40001 where rows that came meanwhile could be lost.
