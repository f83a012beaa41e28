# The audit log left out a new member

Found by the tester of outside assumptions, a model.

## How it showed

`ALTER ROLE staff NOLOGIN USER intern` was logged without `intern`.

## Cause

The deparser prints the members only if they are the statement's one option.

## Fix

They are logged as a statement of their own, on the same line. About forty other forms of changes of rights were tried, and none was cut or had a secret.

## Tests

`tests/bugs/access/the_audit_log_has_all_of_a_change.py`.
