# A caught write returned no rows

Found by the developer who fixed routines and domains, a model.

**How it showed.** `RETURN QUERY INSERT … VALUES (1), (2) RETURNING id` failed at its second row, and a handler caught that. PostgreSQL's function returns the first row, and ours did not.

**Cause.** A write checks its keys after it has made all its rows, so it could not tell which had come before the failure. It kept none.

**Fix.** Under a handler, each change is noted with the number of rows that were returned before it (`write/returned.rs`). A unique key, an exclusion constraint or an index's expression names the change that fails. A foreign key, a deferrable constraint or an AFTER trigger fails after all rows, as in PostgreSQL.

To write each row at once was rejected: an update that passes keys on would then fail by the order of its rows, and each row would take a round trip.

**What is left.** If several rows would fail, the rows that are kept fit the error that we report, which need not be PostgreSQL's. Writes in `WITH` were not compared. [A later fix](a-caught-write-returned-unchecked-rows.md) took up both.

**Cost.** Only under a handler: an upsert looks up its rows one by one, and an exclusion constraint is searched twice.

**Tests.** `routines/loops_and_handlers::rare_returns_and_drops_go_as_in_postgresql` and `writes/writes_in_with::a_caught_write_keeps_the_rows_that_it_had_returned`.
