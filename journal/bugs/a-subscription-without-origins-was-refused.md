# A subscription without origins was refused

Found by the tester of connectors, a model.

## How it showed

PostgreSQL 16 and later could not subscribe `WITH (origin = none)`.

## Cause

The subscriber reads the publisher's `pg_subscription_rel`, which did not exist.

## Fix

It exists, and is empty.

## Test

`feed/a_subscription_with_origin_none_is_created.py`.
