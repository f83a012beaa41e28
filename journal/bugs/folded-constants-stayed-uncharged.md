# The folded constants of checks stayed, and nobody was charged

Found by the tester of limits, a model.

## How it showed

300 empty tables with checks such as `x <> repeat('a', 400000)` took a gateway to twice its limit.

## Cause

Each table's bound expressions are kept with the catalog, and only their text has a weight.

## Fix

A layout of over 64 KB that is also over 64 times its table's weight is not kept. Each plan makes its own, and the cache of plans is bounded. What is kept for domains and routines was [bounded later](constants-in-many-statements-stayed-uncharged.md).

## Test

`limits/constants_in_checks_count_against_their_roles_share.py`.
