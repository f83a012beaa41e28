# The console logged no failed login

Found by the tester of rights, a model.

## How it showed

The superuser's password could be guessed there without a line in any log.

## Cause

The console logged nothing.

## Fix

It logs `refused a login` with the client's address for each wrong password or token. A request that offers none is not logged, since every browser begins so.

## Tests

`tests/bugs/access/a_failed_login_at_the_console_is_logged.py`.
