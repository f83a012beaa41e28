# A `MERGE` with a volatile condition acts on a changed row

Found by the tester of the fixes to waiting joins, a model. **It is open.**

**How it showed.** At PostgreSQL's READ COMMITTED, it overwrote a rival's value in a row for which it had had no action. The result is that of running after the rival. 0.4.0 has it.

**Cause, by reading.** Such a condition is not shown the row as it was found. When it was, rows whose condition had always held were skipped, so that was undone.

**Fix.** No other was tried.

**Test.** `locks/a_merge_with_a_volatile_condition_leaves_the_rows_that_it_had_no_action_for.py` is marked.
