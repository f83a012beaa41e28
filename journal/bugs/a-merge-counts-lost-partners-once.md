# A `MERGE` counted its lost partners once

**This bug is open.** The fix that this page describes was [undone](../the-fix-of-waiting-joins-that-was-undone.md).

Found by the tester of the fixes to waiting joins, a model.

**How it showed.** At PostgreSQL's READ COMMITTED, a source row that lost one of two matches in a wait inserted nothing, where PostgreSQL inserts. The result is that of running after the rival. 0.4.0 has it.

**Cause.** The join ran again with the rows as they were by then, where PostgreSQL tests each pair again.

**Fix.** It now [does the same](a-merge-acted-on-rows-that-had-no-action.md#fix).

**Test.** `locks/a_merge_that_waited_inserts_for_each_lost_partner.py`
