# A held cursor kept its catalog

Found by a tester of earlier fixes, a model.

## How it showed

350 idle connections with a `WITH HOLD` cursor took a gateway past its limit.

## Cause

[Such a session was not at rest](idle-connections-kept-old-catalogs.md), since its rows may need the catalog to be sent.

## Fix

It is at rest unless a column is of an enum, a record, a `reg…` type or `aclitem`. Those were [fixed later](a-held-cursor-of-an-enum-kept-its-catalog.md). No cost to reads.

## Test

`tests/bugs/limits/a_held_cursor_keeps_no_old_catalog.py`
