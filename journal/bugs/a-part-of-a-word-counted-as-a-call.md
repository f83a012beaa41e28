# A part of a word counted as a call

Found by the tester who tried to break the fixes of access, a model.

## How it showed

Replacing a plain function `rate()` failed its callers' open transactions with 40001, because some definer's body had `generate_series`.

## Cause

[The fix for changed definers](a-changed-view-or-definer-still-gave-rows.md) looked for a name anywhere in a body in quotes.

## Fix

It looks for a whole word. Strings still count, since a body may execute them, and so does a name just after an escape such as `\n`.
So a column or a comment with exactly the function's name still costs a 40001.

## Test

`privileges/revokes_in_open_transactions::a_replaced_function_that_decides_no_rights_fails_nobody`, and `a_change_of_names_stops_only_those_who_lose_by_it` in the session's tests of roles.
