# A `LATERAL` subquery computed from the row as it was before a wait

The change that caused this has since been [undone](../the-fix-of-waiting-joins-that-was-undone.md), and this mend with it. The tests stay, and hold.

Found by the tester of the fixes to waiting joins, a model. It was a regression of [one of those](a-lateral-subquery-gives-a-new-partner.md), and in no release.

**How it showed.** At PostgreSQL's READ COMMITTED, `accounts a, LATERAL (SELECT a.balance - f.fee FROM totals f WHERE …) FOR UPDATE OF a` waited, and then gave a value from the old balance. An update by that lost the rival's. `totals` was a view with `GROUP BY`.

**Cause.** A subquery that groups keeps its row, so its own select list is left out of the second test. The innermost projection was taken for that list. But a subquery that returns bare columns has none, and then the select list and the `WHERE` around it were left out.

**Fix.** The binder marks the operators that are such a subquery's own, and only those are left out.
The first try marked the top of each subquery instead. The tester showed that the mark went with a projection that nobody read, and the update was lost again. Now a lost mark has a value computed again.

**Test.** In `tests/stories`, `waits/joins_and_subqueries::a_lateral_subquery_over_a_grouped_view_computes_from_the_locked_row` and `waits/joins_and_subqueries::a_lateral_subquery_that_skips_a_views_column_computes_from_the_locked_row`.
