# A lost partner made a row match

**This bug is open.** The fix that this page describes was [undone](../the-fix-of-waiting-joins-that-was-undone.md).

Found by the fixer of waiting joins, a model, by reading.

**How it showed.** At PostgreSQL's READ COMMITTED, a left join that locked two tables had `WHERE t.is_away IS NOT TRUE`. It waited while a rival moved a job from one team that was away to another, and returned that job with nulls. That fits neither order. 0.4.0 has it.

**Cause.** The condition is tested with the row as it was found. But the join had by then put nulls in place of its lost partner.

**Fix.** While the join gives such a row, it keeps the pair as it was found, and the operator above looks at that (`locking/kept_partners.rs`).

**Test.** `locks/a_left_join_that_waited_returns_no_row_that_its_condition_had_rejected.py`
