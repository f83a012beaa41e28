# An import let in a role that could not connect to its source

## How it showed

Found by the tester of open leads, a model. After `REVOKE CONNECT … FROM PUBLIC` in the source, any imported role read the target.

## Cause

Nothing read `datacl`.

## Fix

The database is among the objects whose privileges are mended. Its owner stays, and nothing is granted on it to `PUBLIC`, since the operator may have closed it.

## Tests

- `tests/bugs/import/an_import_lets_in_nobody_whom_its_source_keeps_out.py`

## Cost

The cluster's own ordinary roles lose `CONNECT` on that database too, if they had it only through `PUBLIC`.
