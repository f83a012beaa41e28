# The first superuser's login lacked its defaults

## Who found it

The tester of clients, a model.

## How it showed

A session that logged in during a stall had another search path, time zone and isolation level, and wrote to a read-only database.

## Cause

If the catalog was late, the first superuser was let in with an empty one.

## Fix

That login now fails, as any other role's does. The test of recorded directories no longer begins again after the warning of such a login.

## Test

`tests/bugs/transactions/a_login_during_a_stall_has_its_defaults_or_fails.py`.
