# The console logged no successful login

Found by the tester of the operator's tools, a model.

## How it showed

The audit log had each wrong guess at the console, and not the right one.

## Cause

Only refusals were logged.

## Fix

A connection's first request with the right password is logged. A refusal now has its `code`, and its `user` if that is the operator.

## Test

`tests/bugs/access/a_login_at_the_console_is_audited.py`

## Cost

None.
