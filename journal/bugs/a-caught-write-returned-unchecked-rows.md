# A caught write returned unchecked rows

Found by a tester of the fixes, a model. The extra rows came with [an earlier fix](a-caught-write-returned-no-rows.md).

**How it showed.** A caught `RETURN QUERY INSERT` returned a duplicate and the rows after it, if a later row broke NOT NULL. A write in `WITH` returned no row.

**Cause.** The statement failed before any key was checked. A write in `WITH` ran whole before its first row was returned.

**Fix.** After such a failure, the rows so far are written, which checks their keys, and are undone with the block. An earlier inserted row's error is the one reported. Under a handler, a write in `WITH` takes turns with its reader, also below a `UNION ALL` or a `LIMIT`. A `LIMIT` that has enough rows lets the write make the rest unseen.

**What is left.** Updates have [their own page](a-caught-update-missed-its-first-error.md). A write in `WITH` whose reader joins its rows still runs whole. There PostgreSQL's rows depend on its plan. Several readers have [their own page](a-caught-write-in-a-union-returned-no-row.md).

**Cost.** A write that has failed under a handler may wait for its earlier rows' keys.

**Tests.** `writes/writes_in_with::a_caught_write_returns_no_row_from_its_duplicate_on` and `queries/loads_cursors_and_caught_writes_stop_where_postgresqls_do.py`. For updates and limits, `writes/writes_in_with::the_rarest_caught_writes_and_cursors_go_as_in_postgresql` and `writes/writes_in_with::a_caught_write_under_a_limit_runs_to_its_end`.
