# A second run kept the locks of a block that had failed

## How it showed

A routine waited for a row and was run again. An exception that it then caught did not free the rows that its block had locked before the wait.

## Cause

A rollback gave back what was granted after its savepoint. The second run found the rows held, under grants from before that.

## Fix

A transaction lists what it comes to rely on, and in which mode. A rollback and a second run both go back in that list, and whatever is then held beyond need is given back.

## Tests

`a_second_run_gives_back_what_its_caught_exception_had_locked` in `crates/sql/session/tests/lock_holders.rs`, and its reproduction in `tests/bugs/locks`.

## Attempts to break it

A second review had the failed block lock rows that were already held in the same and in a weaker mode, and tried the default level too. The rows that stayed locked were PostgreSQL's.

## Cost

None to speak of.
