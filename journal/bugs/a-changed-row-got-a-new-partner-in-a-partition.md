# A changed row got a new partner in a partition

## Who found it

The tester of applications, a model.

## How it showed

At PostgreSQL's READ COMMITTED, a row that changed during a wait was joined to another row of a partitioned table. So it was updated, deleted or returned where PostgreSQL leaves it out. 0.4.0 does the same.

## Cause

A join kept a changed row to its old partners only if it was a hash join, or its right input was a bare scan. A nested loop over partitions is neither.

## Fix

For a changed row, the loop tells each partition's scan which keys it would have read at first, and with which values (`locking/as_found.rs`). A partner must fit both then and now.

## Tries and cost

Nothing else was tried. Each scan looks at one empty list more. The first version widened [an older bug](a-pair-was-tested-half-as-it-was.md), which was then fixed too.

## Test

In `tests/stories`, `waits/joins_and_subqueries::a_changed_row_gets_no_new_partner_in_a_partitioned_table` and `waits/joins_and_subqueries::a_changed_row_keeps_only_its_old_partners_in_partitions`.
