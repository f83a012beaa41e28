# A subquery gave a changed row a new partner

**This bug is open.** The fix that this page describes was [undone](../the-fix-of-waiting-joins-that-was-undone.md).

**This bug is open for an inlined function that computes its results, and for three rare subqueries,** and otherwise fixed.

Found by the tester of the fixes to waiting joins, a model. Its fixer, a model, found the forms without `LATERAL`.

**How it showed.** At PostgreSQL's READ COMMITTED, a locking join with `LATERAL (… LIMIT 1)` waited for its outer row, and then joined it anew. The result is that of running after the rival. 0.4.0 has it.
So did `UPDATE … FROM (SELECT … GROUP BY …)`, a join with a view that computes a column, `unnest` of the row's array, and an `EXISTS` with a join in it.

**Cause.** A loop join has its conditions pushed into its right input. `is_new_pair` could find them again only in a bare table.

**Fix.** The planner gives such a join a copy of the conditions that PostgreSQL would test again (`optimize/second_test.rs`). The right input runs for the row as it was found, and each pair is put through the copy with the row as it is (`locking/kept_partners.rs`).
If the right input's own rows are to be locked, both may have changed. Then the pairs are made as they are, and the copy tests them as they were.

**Tries.**

- The first had no copy, and tested the filters at the top of the right input again. That was right for a limit, a lock and a function. It could not help where a condition had gone below a `GROUP BY` or into a scan.
- For an inlined function, a partner could be kept if the function gives it for both the old row and the new. That alone would lose each partner whose columns are computed from the changed value.
  So it is done only if the function's text selects bare columns of tables (`optimize/inlined.rs`). A function that sorts, limits or groups keeps its rows, as in PostgreSQL. Any other is still called anew. To be exact there, it would have to be inlined.
- The `ON` of an inner join within a `LATERAL` subquery is copied like its `WHERE`.

702 statements with joins, each after a wait, were compared with PostgreSQL 15. Before this fix and those of `MERGE` and outer joins, 361 differed, and after them 30.
Three of those have an inlined function. In 12, a row changes its partition, for which PostgreSQL gives 40001. The other 15 join a `UNION ALL`, where PostgreSQL 15 breaks its own rule: it repeats one row in place of the others, or finds a new partner.

556 further statements, with functions and `LATERAL` subqueries, were compared too. Before the last two steps and the fix of [a lost update](a-lateral-subquery-computed-from-the-old-row.md), 170 differed, and after them 44. None that had agreed came to differ.
What remains is such a function, an `EXISTS` over a subquery that groups or limits, and the left row's name in a `HAVING` or in an outer join's `ON`. A `LATERAL` subquery with a `WITH` is run anew, where PostgreSQL keeps its row.

**Cost.** A statement that locks or writes keeps the columns of such a join's condition a little longer. The copy is evaluated only for a changed row. A function of bare columns is called twice for such a row.

**Test.** In `tests/bugs/locks`, `a_changed_row_keeps_its_partner_from_a_lateral_subquery.py`, `a_changed_row_gets_no_new_partner_from_a_subquery.py`, `a_changed_row_gets_no_new_partner_from_an_inlined_function.py` and `a_changed_row_keeps_what_postgresql_keeps_of_a_function.py`.
`a_changed_row_gets_no_new_partner_from_a_function_that_computes.py` is marked.
