# A loop locked its rows too soon

## How it showed

`NOWAIT` failed for a row that a `FOR` loop had yet to come to, if the loop's body had no `EXIT` or `RETURN`.

## Cause

Such a loop took all its locks at once, since each wait for a changed row started the client's statement again.

## Fix

Every loop locks its rows one by one. Under PostgreSQL's READ COMMITTED it [goes on after a wait](some-waiting-statements-took-other-rows.md). At the other levels the statement still starts again.
Either way a wait is dear, so after the eighth a loop that cannot end early takes the rest of its rows at once. On a busy table it might otherwise never end.

Under PostgreSQL's READ COMMITTED each lock rests on the loop's old snapshot, and that had all of the transaction confirmed again after each round. It is now confirmed no more often than any other.

## Tests

`waits/routines_and_triggers::a_loop_locks_no_row_before_it_comes_to_it` in `tests/stories`, and `a_loop_that_has_waited_goes_on_with_the_rows_that_it_found` in `crates/sql/session/tests/lock_holders.rs`.

## Attempts to break it

A second review compared some 70 loops with PostgreSQL, each of which waited in its midst: with joins, `WITH`, `OFFSET`, inner loops, and bodies that changed, deleted or moved later rows.
They agreed, but for [the numbers that `nextval` drew](a-loop-did-not-test-a-changed-row-again.md) for rows that were then left out, and for [`SKIP LOCKED`, which the fix had broken](a-loop-passed-over-free-rows.md). Four clients that ran loops and updates of the same rows lost no update, at either level.

## Cost

A round trip for each row. On a busy machine, a loop that updates 4,000 rows took 0.6 s against 0.1 s, and under PostgreSQL's READ COMMITTED 1.6 s against 0.6 s. For 16,000 that was 8 s.
