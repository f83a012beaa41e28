# A routine's lock vouched for an older snapshot

## Who found it

The tester of the fixes of transactions, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, COMMIT got 40001 after a deferred trigger had waited to update the parent of a deferred foreign key.

## Cause

The check takes no lock on a parent that its transaction holds. But the trigger had got that lock at a newer snapshot, so nothing moved the check past the rival's commit.

## Fix

Such a lock does not count, so the check asks for its own, and catches up.

## Test

`tests/stories/waits/routines_and_triggers.story::a_deferred_key_beside_a_deferred_trigger_needs_no_retry`.
