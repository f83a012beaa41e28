# A view's column gives a new partner in a second join

**This bug is open.**

## Who found it

The tester of the fixes of waiting joins, a model.

## How it showed

After a wait, a changed row got a new partner through a view's computed column. 0.4.0 does the same.

## Cause

Only the values above the last join are computed again from the rows as they were found.

## Fix

None was tried.

## Test

`tests/bugs/locks/a_changed_row_gets_no_new_partner_by_a_views_column_in_a_second_join.py` is expected to fail.
