# A `MERGE` with a volatile condition acted on a changed row

**This bug is open.** The fix that this page describes was [undone](../the-fix-of-waiting-joins-that-was-undone.md).

Found by the tester of the fixes to waiting joins, a model.

**How it showed.** At PostgreSQL's READ COMMITTED, it overwrote a rival's value in a row for which it had had no action. The result is that of running after the rival. 0.4.0 has it.

**Cause.** Such a condition was not shown the row as it was found. When it had been, [rows whose condition had always held were skipped](a-merge-skipped-a-row-whose-volatile-condition-held.md), since a function saw the old row beside the rival's other changes.

**Fix.** PostgreSQL has that mixture too, but only for the rows that it comes to after its wait. So a run that fails to lock its rows notes them in the transaction, and later runs trust that they had an action (`keep_verdicts` in `write/merge.rs`).
Any other changed row is judged as it was found, whatever the condition. The outcome is PostgreSQL's, had it come to the awaited rows first.

A pair is known by its key and a hash of its source's row. A volatile source may give other rows in the next run, so there the key alone counts.

**Cost.** None without a wait.

**Test.** `locks/a_merge_with_a_volatile_condition_leaves_the_rows_that_it_had_no_action_for.py`
