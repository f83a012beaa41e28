# A lock stayed taken after an undone demotion

## Who found it

The tester that kept a record, a model.

## How it showed

On a demoted primary, `pg_advisory_unlock` returned true. After `demote --undo`, the lock stayed taken for about 15 s, with no holder. 0.4.0 does the same.

## Cause

The commit that deletes the lock's row was refused, and was never tried again.

## Fix

That of [the same mistake in an outage](a-lock-stayed-taken-after-an-outage.md).

## Test

`tests/bugs/locks/a_lock_that_is_unlocked_during_a_demotion_is_free_after_the_undo.py`.
