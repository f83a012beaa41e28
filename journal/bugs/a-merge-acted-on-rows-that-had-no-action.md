# A MERGE acted on rows that had no action

**This bug is open for a `MERGE` with a volatile condition, and for the inserts of one whose source is volatile, writes or locks,** and otherwise fixed.

## Who found it

The tester of applications, a model.

## How it showed

At PostgreSQL's READ COMMITTED, a `MERGE` waited for one row. Of the matched rows for which it had no action, it then overwrote one that the rival had changed, and brought back one that the rival had deleted. 0.4.0 does the same.

## Cause

Its second run brought every matched row up to date before it chose a clause.

## Fix

A changed row is first judged as it was found, and left alone if it had no action then (`write/merge.rs`).

A deleted row never reaches the join. So the second run counts the join's rows twice beforehand, as they were and as they are. A row of the source that has only lost a partner without an action inserts nothing.

## Tries and cost

After a wait, a `MERGE` that may both insert and leave a match alone makes its join three times. One that has not waited costs the same.

Those counts would repeat the effects of a volatile source, and could not match its rows up. So they are left out there.

A second try ran the source only once. For each unmatched row it opened the join's right input again, as it was found, and inserted nothing if all the partners there had no action. That gave the right rows in five small simulated cases that fail without it: `random()` or a writing function, in the source or in a condition, and a join on an expression.

But a join that no index serves then reads the whole table for each unmatched row. With 3,000 rows on each side, the test had not ended after 25 s. Without the try it gave its wrong answer in under 1 s. That would stall a plain load after any wait, so the try was dropped. A hash join that keeps the deleted rows in its table would avoid that cost, and has not been built.

## Test

In `tests/bugs/locks`, `a_merge_that_waited_leaves_the_rows_that_it_had_no_action_for.py` and `a_merge_that_waited_inserts_only_what_postgresql_does.py`.
`a_merge_of_a_volatile_source_brings_back_no_row_that_it_had_no_action_for.py` is expected to fail. So is `a_merge_that_drains_a_queue_brings_back_no_row_that_it_had_no_action_for.py`, from the tester of this fix, a model. Since the fix, such a statement judges a changed row as before its rival and a deleted one as after, which fits neither order.
