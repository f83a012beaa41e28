# A schema collided with an export's claim

## How it showed

Found by the tester who tried to break the fixes of the feed and the import, a model. A database with a schema called `_claim` could not be exported, and the folder stayed claimed. 0.4.0 exported it.

## Cause

The file that claims the folder had a name that a schema's folder can have.

## Fix

The file is `_export.claim`. Dots in names of schemas are escaped, so none collides.

## Tests

- `tests/bugs/feed/an_export_takes_a_schema_with_the_name_of_its_claim.py`
