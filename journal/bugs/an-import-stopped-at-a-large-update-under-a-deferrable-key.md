# An import stopped at a large update under a deferrable key

## How it showed

Found by the testers of connectors and of outside assumptions, both models. Each run ended with 23505.

## Cause

A transaction of over 16 MB is sent in parts, and the key was checked after each.

## Fix

Such a transaction defers all constraints.

## Tests

- `tests/bugs/import/an_import_follows_a_large_update_under_a_deferrable_key.py`
