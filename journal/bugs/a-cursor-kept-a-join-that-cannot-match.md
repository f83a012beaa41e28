# A cursor kept the table of a join that cannot match

Found by a tester of the fixes, a model. It came with a refinement of [an earlier fix](a-cursor-kept-tables-that-it-did-not-read.md), and was in no release.

**How it showed.** Under a cursor over `LEFT JOIN t ON id = NULL`, `CREATE INDEX ON t` failed with 55006. PostgreSQL allows it.

**Cause.** A left join's table was kept unless the join tested a unique key. PostgreSQL also leaves it out after a comparison with NULL, or equalities that contradict each other.

**Fix.** The refinement is undone. To refuse what worked is worse than to allow what PostgreSQL refuses.

**Test.** `cursors/open_cursors::a_cursor_keeps_no_table_of_a_left_join_that_cannot_match`. What this opened again has [a later fix](a-cursor-let-go-of-a-left-joins-table.md).
