# A replica's trigger fired after an import

## How it showed

Found by the tester of connectors, a model. With `--skip-unsupported`, a trigger for replicas fired for every write.

## Cause

Its creation was carried, and its `ENABLE REPLICA` was left out.

## Fix

`DISABLE TRIGGER` takes the place of that statement.

## Tests

- `tests/bugs/import/a_replicas_trigger_does_not_fire_after_an_import.py`

## Cost

None.
