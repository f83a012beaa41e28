# A write under a limit ends too early

Found by a tester of the fixes, a model. It is in 0.4.0, and stays open.

**How it shows.** A write in `WITH` that is read under a `LIMIT` ends before the rest of its query. A function there sees too many of its rows, and a caught error comes before rows that PostgreSQL returns.

**Cause.** PostgreSQL ends such a write after the whole query. Here it cannot outlive its reader.

**Why it stays.** [The fix for unions](a-caught-write-in-a-union-returned-no-row.md) does not reach it, and says what would be needed. That was not tried.

**Test.** `queries/a_write_under_a_limit_ends_after_the_rest_of_its_query.py`, expected to fail.
