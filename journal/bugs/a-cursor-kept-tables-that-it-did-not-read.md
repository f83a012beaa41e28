# A cursor kept tables that it did not read

Found by a tester of the fixes, a model. It came with [an earlier fix](a-cursors-table-could-be-dropped.md), and no release has it.

**How it showed.** `CREATE INDEX` failed with 55006 for a table that a cursor named only in an unused `WITH`, in a needless left join, or under `WHERE false`.

**Cause.** Every table that was bound counted. PostgreSQL counts those that its plan opens.

**Fix.** The tables come from the plan (`plan/opened.rs`). Our plans keep scans that PostgreSQL removes, so a query with a constant condition does not count, nor does the right side of a left join unless it is a table whose columns are used.

**Cost.** In those doubtful cases we allow some changes that PostgreSQL refuses, as 0.4.0 did. [A narrower rule was undone](a-cursor-kept-a-join-that-cannot-match.md). `DECLARE` copies its plan to walk it.

**Tests.** `cursors/open_cursors::a_cursor_keeps_no_table_that_its_plan_does_not_read` and `queries/loads_cursors_and_caught_writes_stop_where_postgresqls_do.py`. [A later fix](a-cursor-let-go-of-a-left-joins-table.md) keeps more.
