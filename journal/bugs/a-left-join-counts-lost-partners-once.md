# A left join counted its lost partners once

**This bug is open.** The fix that this page describes was [undone](../the-fix-of-waiting-joins-that-was-undone.md).

Found by the tester of the fixes to waiting joins, a model.

**How it showed.** At PostgreSQL's READ COMMITTED, a left join that lost two partners in a wait gave one null row, where PostgreSQL gives two. The result is that of running after the rival. 0.4.0 has it.

**Cause.** The join ran again, where PostgreSQL tests each pair again.

**Fix.** Every method of join now seeks a changed row's partners for the row as it was found, and [tests each pair again](a-lateral-subquery-gives-a-new-partner.md). Each that fails gives a null row. Lookups still go in batches.

**Test.** `locks/a_left_join_that_waited_gives_a_null_row_for_each_lost_partner.py`
