# A second run could not move a held cursor back

## How it showed

A pipeline or a script got 40001 with no fault if it had fetched from an earlier transaction's cursor, or closed it. And `FETCH` from a write that had only been bound was refused.

## Cause

No rollback moves such a cursor, and its rows were dropped as they were fetched. `FETCH` could start only a query.

## Fix

The commit stores a held cursor's rows so that copies of the cursor share them. A pipeline or a script copies those cursors when its transaction begins, and a second run starts from the copies.
If that run is given up, they are put where the client believes them to be.

`FETCH` runs a bound write, `SHOW` or `EXPLAIN` to its end, and keeps the rows. It still refuses a portal of another `FETCH` or of `EXECUTE`, since those could nest without a bound.

## Tests

`a_pipeline_may_fetch_from_any_portal.py` and `a_second_run_finds_a_held_cursor_where_the_first_did.py` in `tests/bugs/outcomes`.
`a_script_with_cursors_and_prepared_statements_is_run_again` in `crates/sql/session/tests/outcomes.rs` expected the 40001, and now expects the held row.

## Attempts to break it

A second review sent 160 random pipelines and scripts with held cursors and bound writes against a rival. Each got PostgreSQL's answers, and left its rows and cursors as PostgreSQL did.
In 150 more, a transfer was made by `FETCH`, among flushed answers, savepoints and errors that only a second run met. None committed by half or wrote twice, and each left the cursor behind the rows that the client had been sent.

That review also checked the changed test. It is as strict: the story is the same, and the whole answer is compared.

## Cost

A held cursor keeps all of its rows until the last is fetched, as the session's account of memory always had it. Each transaction makes a small allocation for each such cursor of its session.
