# An expired password opened the console

Found by the tester of rights, a model.

## How it showed

After `VALID UNTIL` had passed, SQL refused the superuser's password, and the console took it.

## Cause

The console kept only the role's verifier.

## Fix

It keeps the role, and asks `Role::may_give_password_at` for each request, as SQL does for each login.

## Tests

`tests/bugs/access/an_expired_password_does_not_open_the_console.py`.
