# A write under a limit ended too early

Found by a tester of the fixes, a model. It is in 0.4.0.

**How it showed.** A write in `WITH` that was read under a `LIMIT` ended before the rest of its query. A volatile function there saw too many of its rows, and a caught error came before rows that PostgreSQL returns. The same went for a write with several readers, if one of them aggregated or stopped early. Nothing wrong was stored by the write itself.

**Cause.** In PostgreSQL any reader makes such a write go on, and the rest is written after the whole query. Here a running operator belongs to its reader, so the write either ran whole first, or ended with that reader.

**Fix.** The statement's own cursor keeps these writes (`executor/src/write/resumable.rs`). A reader that lacks a row names the write and suspends itself, as it does to give a row. The cursor then runs the write for one more row, and polls the query again. So the statement needs no reference to itself, which had stopped [the earlier fix](a-caught-write-in-a-union-returned-no-row.md). That fix's cases for `LIMIT` and `UNION ALL` are gone.

It applies only where it can show: under a handler of `RETURN QUERY`, or if the statement calls a volatile routine.

We compared 13 writes under 36 readers with PostgreSQL 15: from a client, in `RETURN QUERY` with and without a handler, and with `INTO`. Of those 1,872 statements, 587 differed before and 3 do now. None became wrong.

**What is left.** A reader that is joined, or that feeds an `UPDATE`, a `DELETE`, a `MERGE` or an upsert, still has the write run to its end first. PostgreSQL's order there depends on its plan. And the three statements have two errors, no handler and no volatile routine: they report the write's error in place of the reader's.

**Cost.** Such a write's rows are kept until it ends, as they were when it ran whole. Other statements test one field for each row that they return.

**Tests.** In `queries/`: `writes/writes_in_with::a_write_under_a_limit_ends_after_the_rest_of_its_query`, `writes/writes_in_with::a_caught_write_with_overlapping_readers_returns_its_earlier_rows` and `writes/writes_in_with::any_reader_resumes_a_write`. 0.5 [applies it to every statement](../the-order-of-a-statements-steps.md), and to the left side of a loop join: see `a_joined_reader_takes_turns_with_its_write.py` and `a_write_in_with_lets_its_readers_error_come_first.py`.
