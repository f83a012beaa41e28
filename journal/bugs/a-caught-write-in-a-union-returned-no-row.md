# A caught write in a union returned no row

Found by the author of [an earlier fix](a-caught-write-returned-unchecked-rows.md), a model.

**How it showed.** A write in `WITH` failed on a later row, inside a `RETURN QUERY` whose error was caught. If it was read twice, or through a `UNION ALL` under a `LIMIT`, none of its rows was returned. PostgreSQL returns those before the error. Nothing wrong was stored.

**Cause.** Such a write ran whole before its first row was read.

**Fix.** The branches of a `UNION ALL` run one after another. So if all readers are such branches, the first takes turns with the write, and keeps the rows for the others. A `LIMIT` that has enough rows ends the write below it, and a `UNION ALL` between them then begins no other branch. Both apply only to a `RETURN QUERY` under a handler.

**What was left.** The write still ran whole if one of its readers aggregated or was a subquery, and a `LIMIT` on its first reader ended it before the second began. A running operator belongs to its reader and borrows the statement's state, so the statement could not keep it for another. [A later fix](a-limited-write-ends-too-early.md) found a way, and replaced this one.

**Cost.** Each branch of any `UNION ALL` tests a flag. Rows were already kept for several readers.

**Tests.** `writes/writes_in_with::a_caught_write_with_several_readers_returns_its_earlier_rows` and `writes/writes_in_with::a_caught_write_in_a_union_runs_once`.
