# One tenant's call locked a row of another tenant

## How it showed

Two roles prepared the same text, which named a function in each one's own schema. The second role's call held a lock in the first one's table. The tester of transactions, a model, found it in 0.5.0.

## Cause

What the gateway learns was named by the text and the database alone, and [the foreseen lock was a real one](a-foreseen-lock-was-a-real-one.md).

## Fix

Each shape's name has the role and the settings that plans depend on, also inside a routine.

## Tests

`nothing_is_foreseen_from_another_roles_calls_or_another_paths` in `crates/sql/session/tests/head_starts.rs`, and `tests/bugs/access/one_tenants_call_locks_no_row_of_another_tenant.py`.

## Cost

Each role learns by itself, in about five transactions. Many roles fill the gateway's table of shapes sooner.
