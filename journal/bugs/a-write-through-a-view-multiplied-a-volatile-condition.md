# A write through a view multiplied a volatile condition

Found by the tester of the fixes to SQL, a model.

## How it showed

`UPDATE view … FROM tickets WHERE charge(view.id)` charged a wallet once for each ticket.

## Cause

A view that is a write's target named no table whose key could tell its rows apart.

## Fix

[Rows are told apart by the plan that makes them](a-volatile-condition-on-computed-rows-was-multiplied.md), which here is a scan of the table.

## Test

`volatile_functions/number_of_calls::a_write_through_a_view_tests_a_volatile_condition_once_for_a_row`.
