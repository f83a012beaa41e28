# A loop locked its rows too soon

## How it showed

`NOWAIT` failed for a row that a `FOR` loop had yet to come to, if the loop's body had no `EXIT` or `RETURN`.

## Cause

Such a loop took all its locks at once, since each wait for a changed row started the client's statement again.

## Fix

Every loop locks its rows one by one. Under PostgreSQL's READ COMMITTED it [goes on after a wait](some-waiting-statements-took-other-rows.md). At the other levels the statement still starts again.
Either way a wait is dear, so after the eighth a loop that cannot end early takes the rest of its rows at once. On a busy table it might otherwise never end.

## Tests

`a_loop_locks_no_row_before_it_comes_to_it.py` in `tests/bugs/locks`, and `a_loop_that_has_waited_goes_on_with_the_rows_that_it_found` in `crates/sql/session/tests/lock_holders.rs`.

## Attempts to break it

None yet.

## Cost

A round trip for each row.
