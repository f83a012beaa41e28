# A left join counts its lost partners once

Found by the tester of the fixes to waiting joins, a model. **It is open.**

**How it showed.** At PostgreSQL's READ COMMITTED, a left join that lost two partners in a wait gave one null row, where PostgreSQL gives two. The result is that of running after the rival. 0.4.0 has it.

**Cause, by reading.** The join runs again, where PostgreSQL tests each pair again.

**Fix.** None was tried, since the release's last checks had begun.

**Test.** `locks/a_left_join_that_waited_gives_a_null_row_for_each_lost_partner.py` is marked.
