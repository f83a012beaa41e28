# A statement that had committed was reported as failed

## How it showed

A lone `INSERT … RETURNING`, fetched with a limit on rows, got 57014 although it had committed. The `COMMIT` of a listener that had
fallen behind got 57P01.

## Cause

The rows were kept, and written out after the commit, where a cancel or a time limit could stop that. The listener's error was sent
before ReadyForQuery, where drivers take it for the statement's.

## Fix

The rows that were asked for are written out as they are made, before the commit. Nothing that can fail follows it. A listener's
connection ends after ReadyForQuery.

## Tests

In `crates/sql/session/tests/outcomes.rs`: `a_cancel_during_the_commit_does_not_fail_a_statement_whose_rows_are_fetched_in_parts`.
In `tests/bugs/outcomes`: `a_statement_that_has_committed_reports_no_error`, `a_listeners_commit_is_not_reported_as_failed`.

## Attempts to break it

A second engineer, who did not write the fix, read all that follows a commit, and ran `scripts/fuzz-outcomes`. Only `pg_terminate_backend` can still come between a command's tag and
ReadyForQuery, while a client reads slowly. That ends the connection, as in PostgreSQL. A time limit does end a commit whose attempts are void:
`a_commit_whose_attempts_are_void_heeds_its_time_limit`.

## Cost

None.
