# A cursor showed half of a transfer

## How it showed

`tests/promises` found it while a checker's machine lost packets. Under PostgreSQL's READ COMMITTED, a cursor `FOR UPDATE` gave one purse from before a transfer and the other from after it. Only its `COMMIT` failed.

## Cause

Such a cursor [locks each row when it is fetched](a-cursor-locks-rows-that-are-not-fetched.md), and gives it as it is then. That is one state only while the locks on the earlier rows last, and no fetch asked whether they had.

## Fix

A cursor, a portal or a loop that has given rows and moves on to a newer snapshot has the transaction's locks confirmed first. If one is lost, it fails with 40001.
At the other levels a cursor already compared the rows that it had given, and a loop starts again.

## Tests

`a_cursor_that_has_lost_its_locks_shows_no_part_of_a_transaction.py` in `tests/bugs/locks`, and `a_cursor_or_a_loop_that_has_lost_a_lock_shows_no_half_of_a_transfer` in `crates/sql/session/tests/lock_holders.rs`.

## Attempts to break it

A second review killed the checkers between the two rows of a transfer, under 19 shapes of cursor, loop and statement, in both kinds of database.
Among them were `FOR SHARE`, `NOWAIT`, a join, a `WITH` query, a row that was deleted, and another statement between the fetches. Each gave a whole total or 40001.

Another took the loop's part of the fix out, and the test still passed: the confirmation that comes every half second had noticed first. The test now puts that off, and without the fix the loop's total is -9.
A third review read that change, and found the test stricter: it only takes a safeguard away.

## Cost

Two more round trips each time that a changed row is met.
