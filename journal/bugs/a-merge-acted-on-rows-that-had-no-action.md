# A MERGE acted on rows that had no action

**The last fix that this page describes, which tests each pair again, was [undone](../the-fix-of-waiting-joins-that-was-undone.md).** The earlier ones stand, and the README lists what is open.

## Who found it

The tester of applications, a model.

## How it showed

At PostgreSQL's READ COMMITTED, a `MERGE` waited for one row. Of the matched rows for which it had no action, it then overwrote one that the rival had changed, and brought back one that the rival had deleted. 0.4.0 does the same.

## Cause

Its second run brought every matched row up to date before it chose a clause.

## Fix

A changed row is first judged as it was found, and left alone if it had no action then (`write/merge.rs`).

A deleted row would never reach the join. So a `MERGE` that has a clause for unmatched rows makes its second join of the target's rows as they were found, as PostgreSQL does (`locking/found_pairs.rs`).
The scan only notes which have changed or gone. Such a pair, if it had an action, is tested again at its turn, and counts as unmatched if it has ended.

## Tries and cost

The first fix counted the join's rows twice beforehand, as they were and as they are, and so made the join three times. Those counts would repeat the effects of a source that is volatile, writes or locks, so they were left out there.
Such a statement then judged a changed row as before its rival and a deleted one as after, which fits neither order.

A second try ran the source only once. For each unmatched row it opened the join's right input again, as it was found, and inserted nothing if all the partners there had no action. That gave the right rows in five small simulated cases that fail without it: `random()` or a writing function, in the source or in a condition, and a join on an expression.

But a join that no index serves then reads the whole table for each unmatched row. With 3,000 rows on each side, the test had not ended after 25 s. Without the try it gave its wrong answer in under 1 s. That would stall a plain load after any wait, so the try was dropped.

The present fix is the third. It makes the join once, and its second test of a pair reads nothing. With 40,000 source rows and all of 30,000 target rows changed or deleted, a whole case took 2.5 to 3.8 s on a busy machine, against 1.5 to 1.7 s with the first fix.
A `MERGE` that has not waited costs the same.

## Test

In `tests/stories`, `waits/upserts_and_merges::a_merge_that_waited_leaves_the_rows_that_it_had_no_action_for` and `waits/upserts_and_merges::a_merge_that_waited_inserts_only_what_postgresql_does`.
Those of the later forms are `a_merge_of_a_volatile_source_brings_back_no_row_that_it_had_no_action_for.py` and `a_merge_that_drains_a_queue_brings_back_no_row_that_it_had_no_action_for.py`, from the tester of the first fix, a model.

One difference stays. PostgreSQL computes a row's new values before it finds that the pair has ended, so a function in `SET` is called for it in vain. Here it is not.
