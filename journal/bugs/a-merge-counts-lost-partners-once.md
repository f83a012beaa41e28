# A `MERGE` counts its lost partners once

Found by the tester of the fixes to waiting joins, a model. **It is open.**

**How it showed.** At PostgreSQL's READ COMMITTED, a source row that lost one of two matches in a wait inserted nothing, where PostgreSQL inserts. The result is that of running after the rival. 0.4.0 has it.

**Cause, by reading.** The join runs again, where PostgreSQL tests each pair again.

**Fix.** None was tried, since the release's last checks had begun.

**Test.** `locks/a_merge_that_waited_inserts_for_each_lost_partner.py` is marked.
