# A cascade passed a table whose triggers were disabled

Found by the tester who worked as a user, a model.

## How it showed

Deleting an event cascaded to its orders, which were under `DISABLE TRIGGER ALL`, and went on to delete their tickets. PostgreSQL keeps those.

## Cause

`enforce` dropped the changes of such tables once, before the cascades had added theirs.

## Fix

Every check and action asks whether its end of the key is on. See [the ends of foreign keys](../the-ends-of-foreign-keys.md). It costs two tests of flags for each key and statement.

## Test

`foreign_keys/turned_off::a_cascade_stops_at_a_table_whose_triggers_are_disabled`.
