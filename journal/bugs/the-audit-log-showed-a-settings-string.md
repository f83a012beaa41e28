# The audit log showed the string of a setting

Found by the testers of rights and of outside assumptions, each a model.

## How it showed

`ALTER DATABASE … SET app.jwt_secret = '…'` was logged with its secret. So was a parameter's default between two names with apostrophes.

## Cause

Strings were taken out of the deparser's text. It writes the value of a `SET` as a name, and leaves some names without their quotes, which turned strings inside out.

## Fix

`print_without_strings` empties the values of settings in the tree, but for the search path and the role. Names are quoted first.
If the text still does not parse back to the same tree, it is cut at its first quote.

## Tests

`tests/bugs/access/the_audit_log_has_no_string_of_a_setting.py`.
