# A cursor saw what SET CONSTRAINTS wrote

## Who found it

The tester of clients, a model.

## How it showed

An open cursor showed rows that deferred triggers wrote later.

## Cause

SET CONSTRAINTS did not run open cursors ahead, as every other write does.

## Fix

It does, if it may run anything that was deferred.

## Test

`tests/stories/constraints/deferred_constraints.story::a_cursor_does_not_see_what_set_constraints_writes`.
