# A caught write in a union returned no row

Found by the author of [an earlier fix](a-caught-write-returned-unchecked-rows.md), a model.

**How it showed.** A write in `WITH` failed on a later row, inside a `RETURN QUERY` whose error was caught. If it was read twice, or through a `UNION ALL` under a `LIMIT`, none of its rows was returned. PostgreSQL returns those before the error. Nothing wrong was stored.

**Cause.** Such a write ran whole before its first row was read.

**Fix.** The branches of a `UNION ALL` run one after another. So if all readers are such branches, the first takes turns with the write, and keeps the rows for the others. A `LIMIT` that has enough rows ends the write below it, and a `UNION ALL` between them then begins no other branch. Both apply only to a `RETURN QUERY` under a handler.

**What is left.** The write still runs whole if one of its readers joins, aggregates, or is a subquery or another write. A `LIMIT` on its first reader ends it before the second begins. In PostgreSQL any reader can resume the write. Here a running operator belongs to its reader and borrows the statement's state, so the statement cannot keep it for another. We did not try to change that ownership, on which every query depends.

**Cost.** Each branch of any `UNION ALL` tests a flag. Rows were already kept for several readers.

**Tests.** `queries/a_caught_write_with_several_readers_returns_its_earlier_rows.py` and `queries/a_caught_write_in_a_union_runs_once.py`. What is left is in `queries/a_caught_write_with_overlapping_readers_returns_its_earlier_rows.py`, and in [a related bug](a-limited-write-ends-too-early.md).
