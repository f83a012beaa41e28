# A column called system_user could not be read

Found by the tester of the fixes to SQL, a model.

## How it showed

`SELECT system_user FROM accounts` failed with 42883.

## Cause

Keywords that version 15 lacks were quoted only after a syntax error. The parser's later grammar takes this one for a call.

## Fix

That word is always quoted.

## Test

`queries/name_resolution::a_column_called_system_user_can_be_read`.
