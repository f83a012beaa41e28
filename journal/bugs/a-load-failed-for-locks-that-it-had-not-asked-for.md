# A load failed for locks that it had not asked for

## Who found it

Testers of loads and of the promises, all models.

## How it showed

After its checkers had restarted, a load without a rival got 40001 if its transaction had restarted or altered a sequence.
At PostgreSQL's READ COMMITTED it also did if it had deleted a row elsewhere, or had added one under an exclusion or a deferrable constraint.

## Cause

Both took a lock that the gateway takes by itself for one of the client's.

- The lock on a sequence's successor counted as asked for, so no lock was regained.
- Storage vouched for no transaction that had touched a key, as those writes do.

## Fix

The lock on a successor only spares the change a failure: whoever passes it writes a verdict, for which the commit fails. So a commit that catches up treats it as a hint.

Storage vouches for touched keys if the client has asked for no lock. Whether those locks are regained is decided as before.

## Tries and cost

Nothing else was tried, and it costs nothing. A transaction with `ALTER SEQUENCE` is now retried by the gateway as one with `ALTER TABLE` is.

## Test

In `tests/bugs/schema`, `a_load_that_restarts_its_identity_outlasts_a_checker.py` and `a_load_beside_one_small_write_outlasts_a_checker.py`.
`a_change_of_a_sequence_outlasts_its_lock_unless_somebody_has_drawn` is in `crates/sql/session/tests/migrations.rs`.
