# A cursor let go of a left join's table

Found by a tester of the fixes, a model. 0.4.0 kept no table at all.

**How it showed.** `CREATE INDEX ON t` succeeded under a cursor over `SELECT i FROM u LEFT JOIN t ON n = i`. PostgreSQL refuses it with 55006.

**Cause.** A left join's table counted only if its columns were used. [A first fix](a-cursor-kept-a-join-that-cannot-match.md) listed the cases in which PostgreSQL leaves the table out, missed two, and was undone.

**Fix.** `plan/opened.rs` now lists the cases in which it cannot. Every condition of the query compares a column with another or with a constant that is not NULL, at most one is an equality with a constant, and the equalities cover no unique key of the table.

We compared 29 joins on 11 left sides with PostgreSQL 15. The new rule refuses nothing more that it allows.

**What is left.** Under any other condition, and in a subquery, we still allow a change that PostgreSQL may refuse.

**Tests.** `writes/writes_in_with::a_caught_update_reports_its_first_error_and_a_cursor_keeps_its_join` and `writes/writes_in_with::the_rarest_caught_writes_and_cursors_go_as_in_postgresql`. What is left is in `queries/a_cursor_keeps_a_left_joins_table_under_any_condition.py`, expected to fail.
