# An index build's deadlock with a writer was not found

Found by the tester of schema changes, a model.

## How it showed

A migration held an advisory lock, and its build waited for a writer that wanted that lock. Both hung, and the table's other writers queued behind them.

## Cause

The build's later commits are internal transactions, which the search for deadlocks did not connect with their session.

## Fix

Any internal transaction that publishes a change for a session with advisory locks shows that session's presence while it waits. If it loses the deadlock it is not tried again. It costs nothing.

## Test

`waiting_builds::a_deadlock_with_a_writer_that_wants_the_builders_advisory_lock_is_found` and `tests/bugs/schema/a_deadlock_between_an_index_build_and_a_writer_is_found.py`.
