# A MERGE acted on rows that had no action

**This bug is open for the inserts of a `MERGE` with a volatile source or condition,** and otherwise fixed.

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

Those counts would repeat the effects of a volatile source, and could not match its rows up. So they are left out there, and nothing else was tried.

## Test

In `tests/bugs/locks`, `a_merge_that_waited_leaves_the_rows_that_it_had_no_action_for.py` and `a_merge_that_waited_inserts_only_what_postgresql_does.py`.
`a_merge_of_a_volatile_source_brings_back_no_row_that_it_had_no_action_for.py` is expected to fail.
