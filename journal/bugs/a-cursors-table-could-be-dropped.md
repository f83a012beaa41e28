# A cursor's table could be dropped

Found by the developer who fixed routines and domains, a model.

**How it showed.** A transaction could drop, truncate, alter or index a table under its own open cursor. PostgreSQL fails with 55006.

**Cause.** `require_idle` knew the loops of routines, and no cursors.

**Fix.** Each statement is told the tables of its transaction's cursors. A held cursor of an earlier transaction does not count, and none does for `ON COMMIT DROP`.

**What is left.** A cursor over a partitioned table and a driver's portal still forbid nothing. To count the partitioned table would refuse new partitions, which PostgreSQL allows.

**Cost.** A program that did so in 0.4.0 must close its cursor first.

**Tests.** `routines/loops_and_handlers::rare_returns_and_drops_go_as_in_postgresql` and `cursors/open_cursors::a_cursor_keeps_its_table_only_while_it_is_open`.
