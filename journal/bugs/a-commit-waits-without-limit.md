# A delta waited at its commit without limit

## How it showed

A lone `UPDATE t SET n = n + 1` of a locked row ignored `lock_timeout`, `statement_timeout` and a cancel, and committed long afterwards.

## Cause

A delta meets a lock only at its commit, and nothing could interrupt a commit.

## Fix

Between two attempts nothing is in doubt, so there the commit heeds all three.

## Tests

`a_delta_that_waits_at_its_commit_heeds_its_time_limits` in `crates/sql/session/tests/lock_holders.rs`, and its reproduction in `tests/bugs/locks`.

## Attempts to break it

A second engineer, who did not write the fix, tried `statement_timeout` on a delta alone, in `DO`, in a block and in an upsert, under PostgreSQL's READ COMMITTED. Each ended in time with 57014, and committed nothing afterwards.

## Cost

`COMMIT` can now fail with 55P03 or 57014, and has then committed nothing.
