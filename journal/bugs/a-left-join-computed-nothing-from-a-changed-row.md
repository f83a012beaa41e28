# A left join computed nothing from a changed row

The change that caused this has since been [undone](../the-fix-of-waiting-joins-that-was-undone.md), and this mend with it. The tests stay, and hold.

Found by the tester of the fixes to waiting joins, a model. It was a regression of [one of those](a-lateral-subquery-gives-a-new-partner.md), and in no release.

**How it showed.** At PostgreSQL's READ COMMITTED, `LEFT JOIN LATERAL (SELECT s.least - s.units AS missing) m ON m.missing > 0` gave a null beside a row for which a rival had made the condition true.

**Cause.** The select list counted as a partner, and a changed row gets no new one. PostgreSQL only computes it again.

**Fix.** An outer join with a subquery that has no `FROM` has no second test, and is made of the row as it is.

**Test.** `tests/stories/waits/joins_and_subqueries.story::a_left_join_that_waited_computes_from_its_changed_row`.
