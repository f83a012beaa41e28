# An applied change of schema was reported as failed

## How it showed

After a pause of the sequencer, `SET NOT NULL` gave 40001 and had been applied. A client that repeats a rewrite would apply its `USING` twice.

## Cause

The last commit of an online change is an errand, whose unknown outcome was turned into a timeout. The next try took its own work for a rival's.

## Fix

Every try first looks whether the change is there. After a try in doubt, the statement fails only if the change has been taken away by a later
commit, and otherwise gets 40003 (`ddl/conclusion.rs`).

## Tests

- `an_online_change_whose_last_commit_is_in_doubt_tells_no_lie`, in crates/sql/session/tests/migrations.rs
- tests/bugs/schema/a_change_of_schema_that_reports_40001_is_not_applied.py

## Attempts to break it

A second engineer, who did not write the fix, tried 199 rewrites that add one to a column, and as many index builds, across five pauses of the
sequencer. Each was applied once. None reported an error, so the answer 40003 was not reached.

## Cost

None.
