# A backslash in a login's options stayed

## Who found it

A tester, a model, from an open lead.

## How it showed

With `search_path=tenant\,public` the session found no table.

## Cause

Only an escaped space was undone.

## Fix

A backslash protects any character.

## Test

`tests/bugs/transactions/a_backslash_in_a_logins_options_escapes_any_character.py`.
