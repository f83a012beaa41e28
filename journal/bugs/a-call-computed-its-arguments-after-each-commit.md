# A CALL computed its arguments after each commit

## How it showed

`CALL renew(share())` called `share` again whenever the procedure had committed. The second call saw what the procedure had done, and could fail on it, after part of the work was committed.

## Cause

A procedure that ends its transaction is suspended. The session resumes it by running the `CALL`'s plan again, and that plan began with the arguments.

## Fix

A procedure that is being resumed has its arguments in its frame, so they are not computed again.

## Test

"Arguments are computed once", in the session's script `tests/stories/routines/procedures_that_commit.story`.
