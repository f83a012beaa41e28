# A view's column was computed again from another row

**This bug is open.** The fix that this page describes was [undone](../the-fix-of-waiting-joins-that-was-undone.md).

Found by the tester of the fixes to waiting joins, a model. 0.4.0 has it.

**How it showed.** At PostgreSQL's READ COMMITTED, a locking join compared a view's `price + fee` with a table's column, and waited for a fee. It then returned no rows, although they matched before and after.

**Cause.** To test a changed row as it was found, the view's column is computed again. But the join had read a batch of rows ahead, and put back only the values that are read above it. So the price was that of the batch's last row.

**Fix.** If a join's left rows are to be locked or written, it also keeps what their computed columns are made of (`optimize/liveness.rs`).

**Cost.** Such a join holds a few more values for each row of a batch.

**Test.** `tests/bugs/locks/a_locking_join_with_a_view_keeps_a_row_that_matches_before_and_after.py`.
