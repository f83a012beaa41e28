# A lock stayed taken after an undone demotion

**This bug is open.**

## Who found it

The tester that kept a record, a model.

## How it showed

On a demoted primary, `pg_advisory_unlock` returned true. After `demote --undo`, the lock stayed taken for about 15 s, with no holder. 0.4.0 does the same.

## Cause

Not traced. Probably the commit that deletes the lock's row gets 25006, and is not tried again at the undo.

## Fix

None was tried.

## Test

`tests/bugs/locks/a_lock_that_is_unlocked_during_a_demotion_is_free_after_the_undo.py` is expected to fail, and is in the slow set.
