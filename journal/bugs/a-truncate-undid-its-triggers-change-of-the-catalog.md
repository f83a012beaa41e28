# A TRUNCATE undid its trigger's change of the catalog

Found by the tester of open leads, a model.

## How it showed

An old unique index forgot the time zone that a BEFORE TRUNCATE trigger's write had given it.

## Cause

TRUNCATE published a catalog that it had copied before its triggers ran.

## Fix

If they have changed the catalog, it makes its own change again on theirs. A first try dropped the statement's reserved oids with the old copy, and so ran again without end.

## Test

`backup/a_truncate_keeps_the_zone_that_its_trigger_gave_an_old_index.py`.
