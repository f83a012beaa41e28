# A large load was checked against keys that were off

Found by a developer, a model, while looking for the same mistake elsewhere.

## How it showed

A load with orphans passed under `session_replication_role = replica` while it was small, and failed with 23503 once it was staged. The manual admitted that.

## Cause

Loads check their keys outside `enforce`.

## Fix

They ask `Context::enforces` too. It costs nothing.

## Test

`foreign_keys/turned_off::a_load_skips_the_keys_that_are_off`.
