# A view that locks its rows could not be written

Found by the tester of SQL, a model.

## How it showed

A write through a view with `FOR UPDATE` got 55000.

## Cause

The way from the view to its table knew no lock.

## Fix

It passes over the lock, as PostgreSQL does.

## Test

`views/stored_and_writable_views::a_view_that_locks_its_rows_can_be_written`, and the story `tests/stories/views/locking_views.story`.
